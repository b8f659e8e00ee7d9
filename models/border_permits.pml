/*
 * Witnesses and permits: rules S7, S8 and S9 (README.md) once the log has a marker.
 *
 * Host A holds a block and never learns that it is fenced. The log is
 *   GRANTED -> [CHANGED -> SETTLED: one witness is replaced] -> FENCED -> REGRANTED,
 * where each revision stands for its marker. border_fencing.pml covers separate apply and fsync
 * steps, and changes of the border membership.
 *
 * Safety: after REGRANTED, no border forwards with a revision before FENCED.
 *
 * Time is ordered against one instant, at which the leader starts to wait. A permit, or a witness's
 * contact with a border, is early if it dates from before that instant, and has expired when the
 * wait ends. Expiry at any other time only removes behaviors. A permit runs from its request and
 * markers only increase, so a quorum is read in one step, at the time of the request. Any step may
 * be delayed without bound, which covers pauses, partitions and lost messages.
 *
 * With DIRECT_EGRESS, host A may learn of the fence, and bypasses the borders under an egress permit.
 * It must then have no flow of the fenced lease after REGRANTED. An egress permit is early if it was
 * requested before the second round ended, and the leader waits for those to expire.
 *
 * Each WEAK_* macro removes one rule. tests/models/test_border_permits.py lists the configurations.
 */

#ifndef BORDERS
#define BORDERS 3
#endif
#ifndef HOSTS
#define HOSTS 2
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

#define EMPTY 0
#define GRANTED 1
#define CHANGED 2
#define SETTLED 3
#define FENCED 4
#define REGRANTED 5

/* Sets of nodes are bit masks. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define ALL_BORDERS (BIT(BORDERS) - 1)
#define ALL_HOSTS (BIT(HOSTS) - 1)

#ifdef REPLACE_WITNESS
#define OLD_WITNESSES (ALL_HOSTS - BIT(HOSTS - 1))
#define NEW_WITNESSES (ALL_HOSTS - 1)
#define NEXT_REVISION(revision) ((revision) + 1)
#else
#define OLD_WITNESSES ALL_HOSTS
#define NEW_WITNESSES ALL_HOSTS
#define NEXT_REVISION(revision) FENCED
#endif

/* A fence may lack a third of the witnesses, or one of two. A border needs one more than that. */
#define MAY_LACK(witnesses) (COUNT(witnesses) > 1)
#ifdef WEAK_SMALL_READ_QUORUM
#define HAS_READ_QUORUM(hosts, witnesses) (COUNT((hosts) & (witnesses)) >= 1)
#else
#define HAS_READ_QUORUM(hosts, witnesses) (COUNT((hosts) & (witnesses)) > MAY_LACK(witnesses))
#endif
#define HAS_WRITE_QUORUM(hosts, witnesses) (COUNT(~(hosts) & (witnesses)) <= MAY_LACK(witnesses))
#ifdef WEAK_CHANGE_WITHOUT_OLD_WITNESSES
#define LAST_OLD_REVISION GRANTED
#else
#define LAST_OLD_REVISION CHANGED
#endif
#define IS_JOINT(HAS_QUORUM, hosts, revision) \
  (((revision) > LAST_OLD_REVISION || HAS_QUORUM(hosts, OLD_WITNESSES)) && \
   ((revision) < CHANGED || HAS_QUORUM(hosts, NEW_WITNESSES)))

/* The control plane. */
#define IDLE 0
#define COLLECTING 1
#define WAITING 2
#define CONFIRMING 3
#define DRAINING 4
byte head = GRANTED;
byte phase;
byte reported;        /* Borders that reported `head` as durable in round one. */
byte awaited;         /* Those of them that have yet to report in round two. */
bool has_rebooted;    /* One of `reported` has a new boot ID. */

/* The borders. Applying and fsyncing are one step once a border has caught up. */
byte applied[BORDERS] = GRANTED;
byte disk[BORDERS] = GRANTED;
byte caught_up = ALL_BORDERS;
byte permits = ALL_BORDERS;
byte early_permits;

/* The hosts. */
byte marker[HOSTS] = GRANTED;
byte contacts = ALL_HOSTS;  /* Witnesses that have recently heard a forwarding border. */
byte early_contacts;

/* Host A's direct egress. */
#define NONE 0
#define EARLY 1
#define LATE 2
byte holder_revision = GRANTED;
bool has_fenced_flows = true;
byte egress_answer;   /* A permit in transit. */
byte egress_permit;
byte reloaded;        /* Borders that forgot the fence's revision when they loaded a snapshot. */

byte old_disks_left = OLD_DISKS;

#define LOG_HEAD (head == REGRANTED -> FENCED : head)
#define IS_STARTING(index) (!HAS(caught_up, index))
#define IS_FORWARDING(index) (HAS(caught_up, index) && HAS(permits, index))
#define CLEAR_BIT(set, index) set = (set) & ~BIT(index)
#define SELECT_HOSTS(PREDICATE) (PREDICATE(0) | (HOSTS > 1 && PREDICATE(1 % HOSTS)) << 1 | \
                                 (HOSTS > 2 && PREDICATE(2 % HOSTS)) << 2)

#ifdef WEAK_TRUST_EXPIRED_PEER
#define CAN_CONFIRM(peer) HAS(caught_up, peer)
#else
#define CAN_CONFIRM(peer) IS_FORWARDING(peer)
#endif
#ifdef WEAK_COUNT_STARTING_PEER
#define CAN_ATTEST(peer) true
#else
#define CAN_ATTEST(peer) HAS(caught_up, peer)
#endif
#ifdef WEAK_RENEW_ALONE
#define PEER_QUORUM 0
#else
#define PEER_QUORUM (BORDERS / 3)
#endif
#ifdef WEAK_LONE_DISK_WITHOUT_CONTACT
#define MIN_DISK_COUNT 1
#else
#define MIN_DISK_COUNT 2
#endif
#ifdef WEAK_CONTACT_WITH_ANY_BORDER
#define IS_CONTACT(index) true
#else
#define IS_CONTACT(index) IS_FORWARDING(index)
#endif

#ifdef WEAK_EGRESS_WITHOUT_FORWARDING
#define CAN_GRANT_EGRESS(index) HAS(caught_up, index)
#else
#define CAN_GRANT_EGRESS(index) IS_FORWARDING(index)
#endif
#ifdef WEAK_EGRESS_BEFORE_FLOWS_END
#define REQUEST_REVISION holder_revision
#else
#define REQUEST_REVISION (has_fenced_flows -> GRANTED : holder_revision)
#endif
#ifdef WEAK_EGRESS_WITHOUT_REVISION
#define REQUIRED_REVISION(index) GRANTED
#else
#define REQUIRED_REVISION(index) (applied[index] == FENCED && !HAS(reloaded, index) -> FENCED : GRANTED)
#endif

#define self _pid
#define OTHER(offset) ((self + offset) % BORDERS)
#define COUNT_PEERS(PREDICATE) ((BORDERS > 1 && PREDICATE(OTHER(1))) + (BORDERS > 2 && PREDICATE(OTHER(2))))
#define HAS_DISK(index) (disk[index] != EMPTY && disk[index] <= applied[self])
#define DISK_COUNT (HAS_DISK(self) + COUNT_PEERS(HAS_DISK))
#define PEER_ATTESTS(peer) (CAN_ATTEST(peer) && applied[peer] <= applied[self])
#define HOST_ATTESTS(host) (marker[host] <= applied[self])
#define IS_ATTESTED(hosts) IS_JOINT(HAS_READ_QUORUM, SELECT_HOSTS(HOST_ATTESTS) & (hosts), applied[self])

#define APPLY_REVISION(revision) \
  applied[self] = MAX(applied[self], revision); \
  disk[self] = (HAS(caught_up, self) -> applied[self] : disk[self])

inline renew_permit() {
  caught_up = caught_up | BIT(self);
  disk[self] = applied[self];
  permits = permits | BIT(self);
  CLEAR_BIT(early_permits, self)
}

inline restart_border(index) {
  CLEAR_BIT(caught_up, index);
  CLEAR_BIT(permits, index);
  CLEAR_BIT(early_permits, index);
  applied[index] = disk[index];
#ifdef WEAK_EGRESS_IGNORE_SNAPSHOT
  reloaded = reloaded | BIT(index);
#endif
#ifndef WEAK_IGNORE_BOOT_ID
  has_rebooted = has_rebooted || HAS(reported, index);
#endif
}

#define START_FROM_PEER(offset) \
  :: d_step { offset < BORDERS && IS_STARTING(self) && CAN_CONFIRM(OTHER(offset)) -> \
       caught_up = caught_up | BIT(self); APPLY_REVISION(applied[OTHER(offset)]) }

#define QUERY_HOST(host) \
  :: d_step { host < HOSTS -> marker[host % HOSTS] = MAX(marker[host % HOSTS], disk[self]); \
       contacts = contacts | IS_CONTACT(self) << host; \
       early_contacts = early_contacts & ~(IS_CONTACT(self) << host) }

active [BORDERS] proctype border() {
end:
  do
  :: d_step { applied[self] < LOG_HEAD ->
       APPLY_REVISION((applied[self] == EMPTY -> GRANTED : NEXT_REVISION(applied[self]))) }
  :: d_step { phase == COLLECTING && HAS(caught_up, self) && disk[self] == head ->
       reported = reported | BIT(self) }
  :: d_step { HAS(awaited, self) && !has_rebooted -> CLEAR_BIT(awaited, self) }
  START_FROM_PEER(1) START_FROM_PEER(2)
  QUERY_HOST(0) QUERY_HOST(1) QUERY_HOST(2)

  /* Evidence from the store, from a quorum of disks, from the witnesses, or from running peers. */
  :: d_step { applied[self] == LOG_HEAD -> renew_permit() }
  :: d_step { IS_STARTING(self) && BORDERS > 1 && DISK_COUNT == BORDERS -> renew_permit() }
  :: d_step { IS_ATTESTED(ALL_HOSTS) && (HAS(caught_up, self) || DISK_COUNT >= MIN_DISK_COUNT) -> renew_permit() }
  :: d_step { IS_ATTESTED(contacts) -> renew_permit() }
  :: d_step { HAS(caught_up, self) && COUNT_PEERS(PEER_ATTESTS) >= PEER_QUORUM -> renew_permit() }
#ifdef DIRECT_EGRESS
  :: d_step { CAN_GRANT_EGRESS(self) && REQUEST_REVISION >= REQUIRED_REVISION(self) -> egress_answer = LATE }
#endif
#ifdef WEAK_REBUILD_FROM_HOSTS
  /* A border without a disk asks the hosts for their leases. Host A still claims its own. */
  :: d_step { IS_STARTING(self) && disk[self] == EMPTY -> APPLY_REVISION(GRANTED); renew_permit() }
#endif
#ifdef WEAK_PERMIT_FROM_ANSWER
  /* The answer to an early request arrives during the wait. */
  :: d_step { HAS(early_permits, self) -> renew_permit() }
#endif

  /* Crash, and keep the disk, lose it or roll it back. */
  :: d_step { restart_border(self) }
  :: d_step { disk[self] = EMPTY; restart_border(self) }
  :: d_step { old_disks_left > 0 -> old_disks_left--; disk[self] = GRANTED; restart_border(self) }
  od
}

/* A restarted agent answers once it has registered, which shows it the head of the log. */
#ifdef WEAK_ATTEST_BEFORE_REGISTRATION
#define RESTARTED_MARKER GRANTED
#else
#define RESTARTED_MARKER LOG_HEAD
#endif
#define RESTART_AGENT(host) :: d_step { host < HOSTS -> marker[host % HOSTS] = RESTARTED_MARKER }

active proctype hosts() {
end:
  do
  RESTART_AGENT(0) RESTART_AGENT(1) RESTART_AGENT(2)
#ifdef DIRECT_EGRESS
  :: d_step { head >= FENCED -> holder_revision = FENCED }
  :: d_step { holder_revision == FENCED -> has_fenced_flows = false }
  :: d_step { egress_answer != NONE -> egress_permit = MAX(egress_permit, egress_answer); egress_answer = NONE }
#endif
  od
}

#define HAS_MARKER(host) (marker[host] == head)
#define IS_WITNESSED IS_JOINT(HAS_WRITE_QUORUM, SELECT_HOSTS(HAS_MARKER), head)
#if defined(WEAK_SKIP_WITHOUT_WITNESSES)
#define CAN_SKIP (COUNT(reported) >= BORDERS - BORDERS / 3)
#elif defined(WEAK_SKIP_TWO_THIRDS)
#define CAN_SKIP (reported != 0 && IS_WITNESSED)
#else
#define CAN_SKIP (COUNT(reported) >= BORDERS - BORDERS / 3 && IS_WITNESSED)
#endif

inline end_rounds() {
  phase = IDLE; reported = 0; awaited = 0; has_rebooted = false; early_permits = 0; early_contacts = 0
}

inline start_second_round() {
  phase = CONFIRMING; awaited = reported; early_permits = 0; early_contacts = 0
}

active proctype leader() {
  byte index;
end:
  do
  :: d_step { phase == IDLE && (head == GRANTED || head == SETTLED) -> head = NEXT_REVISION(head) }
  :: d_step { phase == IDLE && (head == CHANGED || head == FENCED) -> phase = COLLECTING }

  /* With every border and the witnesses, there is no wait. */
  :: d_step { phase == COLLECTING && reported == ALL_BORDERS && IS_WITNESSED -> start_second_round() }
  /* Either a third of the borders or the witnesses may be missing, but not both. */
  :: d_step { phase == COLLECTING && (reported == ALL_BORDERS || CAN_SKIP) ->
       phase = WAITING; early_permits = permits; early_contacts = contacts }
  :: d_step { phase == WAITING ->
#ifndef WEAK_FROZEN_BORDER_CLOCK
       permits = permits & ~early_permits;
#endif
#ifndef WEAK_FROZEN_WITNESS_CLOCK
       contacts = contacts & ~early_contacts;
#endif
       start_second_round() }
  /* The missing borders are confirmed down instead. */
  :: d_step { phase == COLLECTING && CAN_SKIP ->
       for (index : 0 .. BORDERS - 1) {
         if
         :: !HAS(reported, index) -> restart_border(index)
         :: else
         fi
       }
       index = 0;
       start_second_round() }

#if defined(DIRECT_EGRESS) && !defined(WEAK_EGRESS_WITHOUT_WAIT)
  :: d_step { phase == CONFIRMING && awaited == 0 -> phase = DRAINING;
#ifndef WEAK_EGRESS_FROM_ANSWER
       egress_answer = (egress_answer == NONE -> NONE : EARLY);
#endif
       egress_permit = (egress_permit == NONE -> NONE : EARLY) }
  :: d_step { phase == DRAINING ->
       egress_answer = (egress_answer == LATE -> LATE : NONE);
       egress_permit = (egress_permit == LATE -> LATE : NONE);
       head++; end_rounds() }
#else
  :: d_step { phase == CONFIRMING && awaited == 0 -> head++; end_rounds() }
#endif
  /* A new leader, or one that sees a new boot ID, starts again. */
  :: d_step { phase != IDLE -> end_rounds() }
  od
}

#define IS_STALE(index) (index < BORDERS && IS_FORWARDING(index % BORDERS) && applied[index % BORDERS] < FENCED)

active proctype monitor() {
end:
  atomic { head == REGRANTED && (IS_STALE(0) || IS_STALE(1) || IS_STALE(2) ||
                                 egress_permit != NONE && has_fenced_flows) ->
           assert(head != REGRANTED) }
}
