/*
 * S4 (README.md): the border members that a restore without a quorum read must fence.
 *
 * The members change up to CHANGES times, to any set. A change settles when all but a third of the
 * previous members have it on disk. Every controller then loses its log, any borders lose their
 * disks, and OLD_DISKS return to an earlier state. A backup from any time is restored, and the
 * borders report their previous states in any order, or never.
 *
 * Safety: the verification ends only with the last settled members.
 * The old disk of a sole member is not modeled: nothing could reveal it.
 *
 * Each WEAK_* macro removes one rule and must produce a counterexample.
 */

#ifndef BORDERS
#define BORDERS 4
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif
#define CHANGES 2
#define ALL ((1 << BORDERS) - 1)
#define HAS(set, border) (((set) >> (border)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#ifdef WEAK_NO_OLD_DISK_MARGIN
#define MARGIN 1
#else
#define MARGIN 2
#endif
#define REQUIRED(count) (((count) / 3 + MARGIN > (count) -> (count) : (count) / 3 + MARGIN))

/* A bit set for each version of the membership. */
byte members[CHANGES + 1];
byte head;
/* The version on each border's disk. */
byte disk[BORDERS];
byte empty_disks;
byte newest;
byte confirmed;

init {
  byte border, set, old_disk_count;

  select(set : 1 .. ALL);
  members[0] = set;
  do
  :: atomic {
       head < CHANGES -> select(set : 1 .. ALL); head++; members[head] = set;
       select(set : 0 .. ALL)
     }
end_unsettled:
     atomic {
       COUNT(members[head - 1] & ~set) <= COUNT(members[head - 1]) / 3 ->
       for (border : 0 .. BORDERS - 1) {
         disk[border] = (HAS(set, border) -> head : disk[border])
       }
     }
  :: break
  od;

  atomic {
    set = 0;
    select(newest : 0 .. head);
    for (border : 0 .. BORDERS - 1) {
      if
      :: skip
      :: empty_disks = empty_disks | 1 << border; disk[border] = 0
      :: disk[border] > 0 && old_disk_count < OLD_DISKS && COUNT(members[0]) > 1 &&
         COUNT(members[1]) > 1 ->
         old_disk_count++; select(set : 0 .. disk[border] - 1); disk[border] = set; set = 0
      fi
    }
  }

end:
  do
  :: atomic {
       select(border : 0 .. BORDERS - 1);
#ifndef WEAK_KEEP_BACKUP_MEMBERS
       newest = (disk[border] > newest -> disk[border] : newest);
#endif
#ifdef WEAK_COUNT_EMPTY_DISKS
       confirmed = confirmed | 1 << border;
#else
       confirmed = confirmed | (1 << border & ~empty_disks);
#endif
       border = 0
     }
  :: atomic {
       COUNT(confirmed & members[newest]) >= REQUIRED(COUNT(members[newest])) ->
       assert(newest == head)
     }
  od
}
