/*
 * Rule S8 (README.md) when a fence may lack more than a third of the borders, so that it may lack a zone.
 *
 * The log is
 *   OLD -> CHANGED -> SETTLED -> FENCED -> REGRANTED,
 * where CHANGED replaces the skippable count OLD_COUNT with NEW_COUNT, and each revision stands for its marker.
 * border_permits.pml covers the witnesses, the second round and the clocks, with a count of a third. Here a wait
 * ends every permit that is older than the wait, and only the borders that have the marker keep theirs.
 *
 * Safety: after REGRANTED, no border forwards with a revision before FENCED.
 *
 * Each WEAK_* macro removes one rule. tests/models/test_zone_quorums.py lists the configurations.
 */

#define BORDERS 5
#ifndef OLD_COUNT
#define OLD_COUNT 1
#endif
#ifndef NEW_COUNT
#define NEW_COUNT 2
#endif

#define OLD 0
#define CHANGED 1
#define SETTLED 2
#define FENCED 3
#define REGRANTED 4

#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define COUNT(PREDICATE) (PREDICATE(0) + PREDICATE(1) + PREDICATE(2) + PREDICATE(3) + PREDICATE(4))

#define STARTING 0
#define EXPIRED 1
#define FORWARDING 2

byte head = OLD;
/* Applying and fsyncing are one step. */
byte applied[BORDERS] = OLD;
byte condition[BORDERS] = FORWARDING;
bool has_old_disk;

/* How many other borders must attest the revision of a border. */
#ifdef WEAK_PERMIT_FROM_A_THIRD
#define PEER_QUORUM(revision) (BORDERS / 3)
#else
#define PEER_QUORUM(revision) \
  ((revision) == OLD -> OLD_COUNT : ((revision) == CHANGED -> MAX(OLD_COUNT, NEW_COUNT) : NEW_COUNT))
#endif
#ifdef WEAK_CHANGE_WITH_NEW_COUNT
#define SKIPPABLE_COUNT NEW_COUNT
#else
#define SKIPPABLE_COUNT (head == CHANGED -> OLD_COUNT : NEW_COUNT)
#endif

#define self _pid
#define LOG_HEAD (head == REGRANTED -> FENCED : head)
#define ATTESTS(peer) (peer != self && condition[peer] != STARTING && applied[peer] <= applied[self])
#define HAS_DISK(peer) (applied[peer] <= applied[self])

active [BORDERS] proctype border() {
end:
  do
  :: d_step { applied[self] < LOG_HEAD -> applied[self]++ }
  :: d_step { applied[self] == LOG_HEAD -> condition[self] = FORWARDING }
  :: d_step { condition[self] == EXPIRED && COUNT(ATTESTS) >= PEER_QUORUM(applied[self]) ->
       condition[self] = FORWARDING }
  :: d_step { condition[self] == STARTING && 3 * COUNT(HAS_DISK) > 2 * BORDERS -> condition[self] = FORWARDING }
  :: d_step { condition[self] = STARTING }
  :: d_step { !has_old_disk -> has_old_disk = true; applied[self] = OLD; condition[self] = STARTING }
  od
}

#define LACKS_MARKER(index) (condition[index] == STARTING || applied[index] < head)

active proctype leader() {
  byte index;
end:
  do
  :: d_step { head == OLD || head == SETTLED -> head++ }
  :: d_step { (head == CHANGED || head == FENCED) && COUNT(LACKS_MARKER) <= SKIPPABLE_COUNT ->
       for (index : 0 .. BORDERS - 1) {
         condition[index] = (condition[index] == FORWARDING && applied[index] < head -> EXPIRED : condition[index])
       }
       index = 0;
       head++ }
  od
}

#define IS_STALE(index) (condition[index] == FORWARDING && applied[index] < FENCED)

active proctype monitor() {
end:
  atomic { head == REGRANTED && COUNT(IS_STALE) > 0 -> assert(head != REGRANTED) }
}
