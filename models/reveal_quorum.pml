/*
 * The border quorums of S2 and S3 (README.md) once the log has a marker.
 *
 * Controllers 0 and 1 commit entries that controller 2 never gets. Controller 1 then stops and
 * returns with an old disk, so the seed of its cold start with controller 2 has any earlier log.
 * Controller 0 keeps leading, and counts the reports that it has. store_recovery.pml covers epochs,
 * rounds and empty disks, and border_permits.pml shows that the witnesses act as one register.
 *
 * Safety: the adopted seed has every entry that is ever revealed.
 *
 * Each WEAK_* macro removes one rule and must produce a counterexample.
 */

#ifndef BORDERS
#define BORDERS 3
#endif
#define LAST_ENTRY 4
#define NEVER (LAST_ENTRY + 1)

#define COUNT_BORDERS(PREDICATE) \
  (PREDICATE(0) + PREDICATE(1) + PREDICATE(2) + (BORDERS > 3 && PREDICATE(3 % BORDERS)))

byte head;
/* Durability is reduced from the marker at `reduced_from` to the one at `reduced_until`. */
byte reduced_from = NEVER;
byte reduced_until = NEVER;
/* The first entry that the leader appended after the witnesses had `reduced_from`. */
byte confirmation = NEVER;
byte revealed;

byte border_log[BORDERS];
bool has_promised[BORDERS];
byte witness_marker;

bool is_stopped;
byte seed;
bool is_attested;
bool is_adopted;

#define IS_REDUCED(position) (reduced_from <= (position) && (position) < reduced_until)
#define HAS_NEXT_ENTRY(border) (border_log[border] > revealed)
#define HAS_PROMISED(border) has_promised[border]
#define CAN_APPEND (!is_stopped && head < LAST_ENTRY)

#if defined(WEAK_ALWAYS_REDUCED)
#define MAY_REDUCE true
#elif defined(WEAK_REDUCE_WITHOUT_CONFIRMATION)
#define MAY_REDUCE (IS_REDUCED(head) && witness_marker >= reduced_from)
#elif defined(WEAK_REDUCE_AFTER_END)
#define MAY_REDUCE (confirmation <= head)
#else
#define MAY_REDUCE (IS_REDUCED(head) && confirmation <= head)
#endif

active proctype leader() {
end:
  do
  :: d_step { CAN_APPEND -> head++ }
  :: d_step { CAN_APPEND && reduced_from == NEVER -> head++; reduced_from = head }
  :: d_step { CAN_APPEND && confirmation == NEVER && witness_marker >= reduced_from -> head++; confirmation = head }
  :: d_step { CAN_APPEND && IS_REDUCED(head) -> head++; reduced_until = head }
  :: d_step { 2 * COUNT_BORDERS(HAS_NEXT_ENTRY) >= BORDERS ||
              MAY_REDUCE && 3 * COUNT_BORDERS(HAS_NEXT_ENTRY) >= BORDERS -> revealed++ }
  od
}

#ifdef WEAK_ATTEST_BEFORE_PROMISES
#define IS_SECOND_ROUND true
#else
#define IS_SECOND_ROUND is_stopped
#endif
#ifdef WEAK_ATTEST_REDUCED_MARKER
#define MAY_ATTEST(position) true
#else
#define MAY_ATTEST(position) !IS_REDUCED(position)
#endif

#define self (_pid - 1)

active [BORDERS] proctype border() {
end:
  do
  :: d_step { !has_promised[self] && border_log[self] < head -> border_log[self]++ }
  :: d_step { border_log[self] >= reduced_from && witness_marker < reduced_from -> witness_marker = reduced_from }
  :: d_step { is_stopped && border_log[self] <= seed -> has_promised[self] = true }
  :: d_step { IS_SECOND_ROUND && border_log[self] <= seed && witness_marker <= border_log[self] &&
              MAY_ATTEST(border_log[self]) -> is_attested = true }
  od
}

#if defined(WEAK_HALF_OF_BORDERS)
#define HAS_MAJORITY (2 * COUNT_BORDERS(HAS_PROMISED) >= BORDERS)
#else
#define HAS_MAJORITY (2 * COUNT_BORDERS(HAS_PROMISED) > BORDERS)
#endif
#ifdef WEAK_NO_ATTESTATION
#define IS_ATTESTED true
#else
#define IS_ATTESTED is_attested
#endif

active proctype cold_start() {
  atomic { is_stopped = true; select(seed : 0 .. head) }
end:
  atomic { 3 * COUNT_BORDERS(HAS_PROMISED) > 2 * BORDERS || HAS_MAJORITY && IS_ATTESTED -> is_adopted = true }
end_adopted:
  atomic { revealed > seed -> assert(!is_adopted) }
}
