/*
 * The long hold of one stream (S6, S10), from the flow's record to the block's later holders.
 *
 * The first holder hears the stream, whose packets are all lost afterwards. Its agent may crash, which
 * keeps only the flow's record and the checkpoint, and its host may die. Reports are lost and repeated,
 * leaders change, and wall clocks jump. Each later holder imports what the log has at its grant.
 *
 * Safety: no other guest gets the tuple within DELAY of the last packet, unless the first host died
 * before the log had the hold.
 *
 * Each WEAK_* macro removes one rule and must produce a counterexample.
 */
#define DELAY 3
#define MAX_TIME 6
#define REMAINING(end, clock) ((end) > (clock) -> (end) - (clock) : 0)

mtype = { First, Free, Later };
mtype holder = First;
/* Every monotonic clock. The first holder heard the stream at time 0. */
byte time;
bool is_exempt;

/* The first holder. An end time of 0 stands for no hold. */
bool has_record = true;
byte memory_end, saved_end;
bool is_unconfirmed, is_saved_unconfirmed;
/* An earlier batch, without this hold, may still be in flight. */
byte batch_id, last_batch_id = 1;

/* The log, and the leader's reading of the hold clock. */
byte log_clock, log_end, log_batch_id, leader_clock;

/* The later holder. */
byte imported_end;

inline commit_hold() {
  if
  :: leader_clock + REMAINING(saved_end, time) > log_end -> log_end = leader_clock + REMAINING(saved_end, time)
  :: else
  fi;
  log_batch_id = batch_id
}

active proctype first_holder() {
end:
  do
  :: d_step { holder == First && has_record -> memory_end = DELAY }
  :: d_step { holder == First && memory_end > saved_end ->
              saved_end = memory_end; is_unconfirmed = true; is_saved_unconfirmed = true }
#ifdef WEAK_ERASE_UNSAVED
  :: d_step { holder == First && memory_end != 0 -> has_record = false }
#else
  :: d_step { holder == First && saved_end != 0 -> has_record = false }
#endif
#ifdef WEAK_REUSED_BATCH_ID
  :: d_step { is_unconfirmed && batch_id == 0 -> batch_id = 1 }
#else
  :: d_step { is_unconfirmed && batch_id == 0 && last_batch_id < 3 -> last_batch_id++; batch_id = last_batch_id }
#endif
  :: d_step { holder == First && batch_id != 0 && batch_id != log_batch_id -> commit_hold() }
  :: d_step { log_batch_id = 1 }
  :: d_step { batch_id != 0 && batch_id == log_batch_id -> batch_id = 0; is_unconfirmed = false }
  :: d_step { is_saved_unconfirmed = is_unconfirmed }
  /* A crash. */
#ifdef WEAK_FORGET_UNCONFIRMED
  :: d_step { memory_end = saved_end; is_unconfirmed = false; batch_id = 0 }
#else
  :: d_step { memory_end = saved_end; is_unconfirmed = is_saved_unconfirmed; batch_id = 0 }
#endif
  /* The VM's next guest opens a flow. */
  :: d_step { holder == First && !has_record && memory_end <= time -> assert(time >= DELAY) }
#ifdef WEAK_RELEASE_UNCONFIRMED
  :: d_step { holder == First && !has_record -> holder = Free }
#else
  :: d_step { holder == First && !has_record && !is_unconfirmed -> holder = Free }
#endif
  /* The host dies, and the block is revoked. */
  :: d_step { holder == First -> is_exempt = log_end == 0; holder = Free }
  od
}

active proctype leader() {
end:
  do
  :: d_step { time < MAX_TIME -> time++; leader_clock++ }
  :: d_step { log_clock = leader_clock }
  /* A new leader continues from the log's clock. */
  :: d_step { leader_clock = log_clock }
#ifdef WEAK_WALL_CLOCK
  :: d_step { leader_clock < MAX_TIME -> leader_clock++ }
#endif
  od
}

active proctype later_holder() {
end:
  do
  :: d_step { holder == Free -> holder = Later; imported_end = time + REMAINING(log_end, log_clock) }
  :: d_step { holder == Later && imported_end <= time -> assert(is_exempt || time >= DELAY) }
#ifdef WEAK_HOLD_ENDS_WITH_LEASE
  :: d_step { holder == Later -> holder = Free; log_end = 0 }
#else
  :: d_step { holder == Later -> holder = Free }
#endif
  od
}
