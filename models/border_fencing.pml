/*
 * Fencing and border membership: rules S7, S8 and S9 (README.md).
 *
 * Host A holds a block and never learns that it is fenced. The log is
 *   GRANTED -> [CHANGED: borders are added or removed] -> FENCED -> REGRANTED.
 *
 * Safety:   after REGRANTED, no border forwards with a revision before FENCED.
 * Progress: with CHECK_PROGRESS, faults are finite, and every execution ends with the block granted
 *           again and every running member forwarding at the head revision.
 *
 * Any step may be delayed without bound, which covers pauses, partitions and lost messages. A border
 * that holds the evidence to forward is treated as forwarding, and a cold start reads revisions from
 * disks, not memory. Both only add behaviors.
 *
 * COARSE_STEPS makes larger configurations tractable: applying and fsyncing are one step, and a cold
 * start reads the disks of a minimal quorum in one step. FAULTS bounds the number of faults.
 *
 * ADD_BORDER and REMOVE_BORDER change the last border. OLD_MEMBERS and NEW_MEMBERS give any other
 * change. With RETIRE_BORDERS, the operator confirms deleted borders down at any time, erases their
 * disks, and leaves them off until the change has settled.
 *
 * Each WEAK_* macro removes one rule. tests/models/test_border_fencing.py lists the configurations.
 */

#ifndef BORDERS
#define BORDERS 3
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

#define EMPTY 0
#define GRANTED 1
#define CHANGED 2
#define FENCED 3
#define REGRANTED 4

/* Sets of borders are bit masks. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define ALL_BORDERS (BIT(BORDERS) - 1)
#define LAST_BORDER BIT(BORDERS - 1)
#define MAX(first, second) ((first) > (second) -> (first) : (second))

#if defined(ADD_BORDER)
#define OLD_MEMBERS (ALL_BORDERS - LAST_BORDER)
#elif !defined(OLD_MEMBERS)
#define OLD_MEMBERS ALL_BORDERS
#endif
#if defined(REMOVE_BORDER)
#define NEW_MEMBERS (ALL_BORDERS - LAST_BORDER)
#elif !defined(NEW_MEMBERS)
#define NEW_MEMBERS ALL_BORDERS
#endif
#define MEMBERS_AT(revision) ((revision) >= CHANGED -> NEW_MEMBERS : OLD_MEMBERS)

/* The control plane. */
byte head = GRANTED;
bool is_settled = true;   /* The last membership change has passed both rounds. */
byte round;               /* 0 (none in progress), 1 or 2. */
byte round_revision;      /* The revision that reports must cover. */
byte awaited;             /* Borders that have yet to report in this round. */
byte reported;            /* Borders that reported in round one. */
byte rebooted;            /* Those of `reported` whose boot ID has changed since. */

/* The borders. */
byte applied[BORDERS] = GRANTED;
byte disk[BORDERS] = GRANTED;
byte counted_disks[BORDERS];  /* Disks read during the current start. */
byte caught_up = ALL_BORDERS;
byte dead;                    /* Borders that never start again. */
byte retired;                 /* Deleted borders that are confirmed down, until they have left. */

byte old_disks_left = OLD_DISKS;
#ifdef FAULTS
byte faults_left = FAULTS;
#define CAN_FAIL (faults_left > 0)
#define COUNT_FAULT faults_left--
#else
#define CAN_FAIL true
#define COUNT_FAULT skip
#endif

#ifdef WEAK_START_RETIRED_BORDER
#define IS_RUNNING(index) (!HAS(dead, index))
#else
#define IS_RUNNING(index) (!HAS(dead | retired, index))
#endif
#define IS_STARTING(index) (IS_RUNNING(index) && !HAS(caught_up, index))
#define IS_FORWARDING(index) (HAS(caught_up, index) && HAS(MEMBERS_AT(applied[index]), index))
#define LOG_HEAD (head == REGRANTED -> FENCED : head)

/* S8: the rounds for a membership change wait for the previous members, and fences wait until it has
 * settled. An added border forwards only after it has applied its own addition. */
#if defined(WEAK_ROUNDS_OVER_NEW_MEMBERS)
#define PARTICIPANTS NEW_MEMBERS
#else
#define PARTICIPANTS (is_settled -> NEW_MEMBERS : OLD_MEMBERS)
#endif

/* S8: at most a third of the participants are skipped, besides the retired ones. Without
 * RETIRE_BORDERS, a removed border is skipped alone, and keeps its disk. */
#define IS_SKIPPABLE(borders, members) \
  (3 * COUNT((borders) & (members)) <= COUNT(members) || ((borders) & NEW_MEMBERS) == 0)
#if defined(WEAK_SKIP_HALF)
#define CAN_SKIP (2 * COUNT(awaited) <= COUNT(PARTICIPANTS))
#elif defined(RETIRE_BORDERS)
#define CAN_SKIP (3 * COUNT(awaited & ~retired) <= COUNT(PARTICIPANTS))
#elif defined(WEAK_NEVER_SKIP)
#define CAN_SKIP (awaited == 0)
#else
#define CAN_SKIP IS_SKIPPABLE(awaited, PARTICIPANTS)
#endif

/* Safety holds even if a running border is taken for silent. */
#ifdef CHECK_PROGRESS
#define ARE_SILENT(borders) (((borders) & ~dead) == 0)
#else
#define ARE_SILENT(borders) true
#endif

/* S9: a cold start needs more than two thirds of the members' disks, and at least two. */
#if defined(WEAK_MAJORITY_COLD_START)
#define IS_QUORUM(disks, members) (2 * COUNT((disks) & (members)) > COUNT(members))
#elif defined(WEAK_SINGLE_DISK_QUORUM)
#define IS_QUORUM(disks, members) (3 * COUNT((disks) & (members)) > 2 * COUNT(members))
#else
#define IS_QUORUM(disks, members) \
  (3 * COUNT((disks) & (members)) > 2 * COUNT(members) && COUNT((disks) & (members)) >= 2)
#endif

#ifdef WEAK_COUNT_EMPTY_DISKS
#define IS_COUNTABLE(index) true
#else
#define IS_COUNTABLE(index) (disk[index] != EMPTY)
#endif
#ifdef WEAK_REPORT_BEFORE_FSYNC
#define REPORTED_REVISION(index) applied[index]
#else
#define REPORTED_REVISION(index) disk[index]
#endif
#ifdef WEAK_TRUST_STARTING_PEER
#define CAN_CONFIRM(index) (IS_RUNNING(index) && applied[index] != EMPTY)
#else
#define CAN_CONFIRM(index) IS_FORWARDING(index)
#endif
#ifdef WEAK_PERSIST_BEFORE_CATCH_UP
#define CAN_PERSIST(index) IS_RUNNING(index)
#else
#define CAN_PERSIST(index) HAS(caught_up, index)
#endif

#define self _pid

inline restart_border(index) {
  caught_up = caught_up & ~BIT(index);
  applied[index] = disk[index];
  counted_disks[index] = 0;
#ifndef WEAK_IGNORE_BOOT_ID
  rebooted = rebooted | (reported & BIT(index));
#endif
}

inline persist_if_coarse() {
#ifdef COARSE_STEPS
  disk[self] = applied[self];
#else
  skip;
#endif
}

inline catch_up(revision) {
  applied[self] = MAX(applied[self], revision);
  counted_disks[self] = 0;
  caught_up = caught_up | BIT(self);
  persist_if_coarse();
}

inline end_rounds() {
  round = 0; round_revision = 0; awaited = 0; reported = 0; rebooted = 0;
}

#define DISK_IF_IN(set, index) (HAS(set, index) -> disk[index % BORDERS] : EMPTY)
#define ANY_DISK_REACHES(set, revision) \
  (DISK_IF_IN(set, 0) >= revision || DISK_IF_IN(set, 1) >= revision || \
   DISK_IF_IN(set, 2) >= revision || DISK_IF_IN(set, 3) >= revision)
#define NEWEST_DISK(set) \
  (ANY_DISK_REACHES(set, FENCED) -> FENCED : (ANY_DISK_REACHES(set, CHANGED) -> CHANGED : GRANTED))
#define CAN_READ_DISK(index) (index < BORDERS && IS_RUNNING(index) && IS_COUNTABLE(index % BORDERS))
#define READABLE_DISKS \
  (CAN_READ_DISK(0) | CAN_READ_DISK(1) << 1 | CAN_READ_DISK(2) << 2 | CAN_READ_DISK(3) << 3)

#define START_FROM_PEER(peer) \
  :: d_step { peer < BORDERS && peer != self && IS_STARTING(self) && CAN_CONFIRM(peer % BORDERS) -> \
       catch_up(applied[peer % BORDERS]) }
#define READ_DISK(index) \
  :: d_step { IS_STARTING(self) && !HAS(counted_disks[self], index) && CAN_READ_DISK(index) -> \
       applied[self] = MAX(applied[self], disk[index % BORDERS]); \
       counted_disks[self] = counted_disks[self] | BIT(index) }
#define START_FROM_DISKS(set) \
  :: d_step { set <= ALL_BORDERS && IS_STARTING(self) && (READABLE_DISKS & set) == set && \
              IS_QUORUM(set, (ANY_DISK_REACHES(set | BIT(self), CHANGED) -> NEW_MEMBERS : OLD_MEMBERS)) -> \
       applied[self] = NEWEST_DISK(set | BIT(self)); catch_up(EMPTY) }

active [BORDERS] proctype border() {
end:
  do
  /* Follow the log and persist it. */
  :: d_step { HAS(caught_up, self) && applied[self] < LOG_HEAD ->
       applied[self] = (OLD_MEMBERS == NEW_MEMBERS -> LOG_HEAD : applied[self] + 1);
       persist_if_coarse() }
  :: d_step { CAN_PERSIST(self) && disk[self] < applied[self] -> disk[self] = applied[self] }

  /* Report. A report of round two was sent after that round began. */
  :: d_step { HAS(awaited, self) && HAS(caught_up, self) && !HAS(rebooted, self) &&
              REPORTED_REVISION(self) >= round_revision ->
       awaited = awaited & ~BIT(self);
       reported = reported ^ BIT(self) }

  /* Start from the control plane, from a peer, or from a quorum of disks. */
  :: d_step { IS_STARTING(self) -> catch_up(LOG_HEAD) }
  START_FROM_PEER(0) START_FROM_PEER(1) START_FROM_PEER(2) START_FROM_PEER(3)
#ifdef COARSE_STEPS
  START_FROM_DISKS(3) START_FROM_DISKS(7) START_FROM_DISKS(11) START_FROM_DISKS(13) START_FROM_DISKS(14)
  START_FROM_DISKS(5) START_FROM_DISKS(6) START_FROM_DISKS(9) START_FROM_DISKS(10) START_FROM_DISKS(12)
#else
  READ_DISK(0) READ_DISK(1) READ_DISK(2) READ_DISK(3)
  :: d_step { IS_STARTING(self) && applied[self] != EMPTY &&
              IS_QUORUM(counted_disks[self], MEMBERS_AT(applied[self])) -> catch_up(EMPTY) }
#endif
#ifdef WEAK_ACCEPT_OLD_CONFIRMATION
  :: d_step { IS_STARTING(self) -> catch_up(GRANTED) }
#endif

  /* Crash, and keep the disk, lose it or roll it back. */
  :: d_step { CAN_FAIL -> COUNT_FAULT; restart_border(self) }
  :: d_step { CAN_FAIL -> COUNT_FAULT; disk[self] = EMPTY; restart_border(self) }
  :: d_step { CAN_FAIL && old_disks_left > 0 ->
       COUNT_FAULT; old_disks_left--; disk[self] = GRANTED; restart_border(self) }
  :: d_step { CAN_FAIL && old_disks_left > 0 && OLD_MEMBERS != NEW_MEMBERS && disk[self] > CHANGED ->
       COUNT_FAULT; old_disks_left--; disk[self] = CHANGED; restart_border(self) }
#ifdef RETIRE_BORDERS
  :: d_step { !is_settled && HAS(OLD_MEMBERS & ~NEW_MEMBERS & ~retired, self) ->
       retired = retired | BIT(self);
#ifndef WEAK_KEEP_RETIRED_DISK
       disk[self] = EMPTY;
#endif
       restart_border(self) }
#endif
#ifdef CHECK_PROGRESS
  /* With more than a third of the members down, revoked blocks wait by design. */
  :: d_step { CAN_FAIL && dead == 0 &&
              IS_SKIPPABLE(BIT(self), OLD_MEMBERS) && IS_SKIPPABLE(BIT(self), NEW_MEMBERS) ->
       COUNT_FAULT; dead = BIT(self); restart_border(self) }
#endif
  od
}

active proctype leader() {
  byte index;
end:
  do
  :: d_step { head == GRANTED && OLD_MEMBERS != NEW_MEMBERS ->
       head = CHANGED;
#ifndef WEAK_CHANGE_WITHOUT_ROUNDS
       is_settled = false;
#endif
     }
  :: d_step { head == (OLD_MEMBERS == NEW_MEMBERS -> GRANTED : CHANGED) -> head = FENCED }

  :: d_step { round == 0 && (!is_settled || head == FENCED) ->
       round = 1; round_revision = (is_settled -> FENCED : CHANGED); awaited = PARTICIPANTS }

  /* Between the rounds, the silent borders are confirmed down at the same moment. */
  :: d_step { round == 1 && CAN_SKIP && ARE_SILENT(awaited) ->
#ifndef WEAK_SKIP_ON_TIMEOUT
       for (index : 0 .. BORDERS - 1) {
         if
         :: HAS(awaited & ~retired, index) -> restart_border(index)
         :: else
         fi
       }
       index = 0;
#endif
       round = 2;
#ifdef WEAK_ONE_ROUND
       awaited = 0;
#else
       awaited = reported;
#endif
     }

  :: d_step { round == 2 && awaited == 0 ->
       is_settled = true;
       retired = 0;
       head = (round_revision == FENCED -> REGRANTED : head);
       end_rounds() }

#ifndef WEAK_NEVER_RETRY
  :: d_step { rebooted != 0 -> end_rounds() }
#endif
  /* A new leader knows nothing of the rounds. */
  :: d_step { CAN_FAIL && round != 0 -> COUNT_FAULT; end_rounds() }
  od
}

#define IS_STALE(index) \
  (index < BORDERS && IS_FORWARDING(index % BORDERS) && applied[index % BORDERS] < FENCED)

active proctype monitor() {
end:
  if
  :: atomic { head == REGRANTED && (IS_STALE(0) || IS_STALE(1) || IS_STALE(2) || IS_STALE(3)) ->
       assert(head != REGRANTED) }
#ifdef CHECK_PROGRESS
  :: atomic { timeout -> assert(head == REGRANTED && (caught_up | dead) == ALL_BORDERS) }
#endif
  fi
}
