/*
 * Rule S7 (README.md) when a VM is declared on another host while its own is silent.
 *
 * The silent host leases two blocks. Each has two slices, whose VMs may leave one by one, and whose guests may keep
 * running. A border in the same zone is cut off as well, but may catch up unnoticed: zone_quorums.pml has its permit.
 * Each fence has its own wait, and the waits overlap.
 *
 * Safety:
 *   - no lease of a VM that is still declared on the host is fenced;
 *   - the border does not forward the former lease of a block that has a new one;
 *   - until the quarantine ends, only the same guests use the block, and not for UDP.
 *
 * Each WEAK_* macro removes one rule. tests/models/test_evacuation_model.py lists the configurations.
 */

#define BLOCKS 2

mtype = { LEASED, FENCING, QUARANTINED, TAKEN_OVER, FREE, REGRANTED };
mtype state[BLOCKS] = LEASED;
/* The owners that are still declared on the silent host. */
byte resident_count[BLOCKS] = 2;
bool has_other_guest[BLOCKS];
/* The former lease's TCP peers may still send. */
bool has_old_peers[BLOCKS] = true;
bool is_in_probation[BLOCKS];
/* A wait has begun after the block's fence. */
bool is_waiting[BLOCKS];

bool border_has_fence[BLOCKS];
bool border_has_permit = true;

active proctype border() {
  byte index;
end:
  do
  :: d_step {
       for (index : 0 .. BLOCKS - 1) { border_has_fence[index] = state[index] != LEASED }
       index = 0;
       border_has_permit = true }
  od
}

#define block (_pid - 1)
#define other (1 - block)

active [BLOCKS] proctype leader() {
end:
  do
  :: d_step { resident_count[block] > 0 -> resident_count[block]-- }
  :: d_step { resident_count[block] > 0 -> resident_count[block]--; has_other_guest[block] = true }
#ifdef WEAK_FENCE_FOR_ONE_OWNER
  :: d_step { state[block] == LEASED && resident_count[block] < 2 -> state[block] = FENCING }
#else
  :: d_step { state[block] == LEASED && resident_count[block] == 0 -> state[block] = FENCING }
#endif
  :: d_step { state[block] == FENCING -> is_waiting[block] = true }
  :: d_step { state[block] == FENCING && is_waiting[block] ->
       /* Since the wait began, no quorum has renewed the permit of a border without this fence. */
       border_has_permit = border_has_permit && border_has_fence[block];
       is_waiting[block] = false;
#ifdef WEAK_SHARED_WAIT
       state[other] = (state[other] == FENCING -> QUARANTINED : state[other]);
#endif
       state[block] = QUARANTINED }
  :: d_step {
#ifdef WEAK_TAKEOVER_WHILE_FENCING
       (state[block] == QUARANTINED || state[block] == FENCING) &&
#else
       state[block] == QUARANTINED &&
#endif
#ifdef WEAK_TAKEOVER_BY_ANY_GUEST
       true ->
#else
       !has_other_guest[block] ->
#endif
#ifndef WEAK_NO_PROBATION
       is_in_probation[block] = true;
#endif
       state[block] = TAKEN_OVER }
  /* A probation outlasts a quarantine. */
  :: d_step { is_in_probation[block] -> is_in_probation[block] = false; has_old_peers[block] = false }
#ifdef WEAK_RELEASE_FREES
  :: d_step { state[block] == TAKEN_OVER -> state[block] = FREE }
#else
  :: d_step { state[block] == TAKEN_OVER -> state[block] = FENCING }
#endif
  :: d_step { state[block] == QUARANTINED -> has_old_peers[block] = false; state[block] = FREE }
  :: d_step { state[block] == FREE -> has_other_guest[block] = true; state[block] = REGRANTED }
  od
}

#define HAS_NEW_LEASE(index) (state[index] == TAKEN_OVER || state[index] == REGRANTED)
#define CUTS_RESIDENT(index) (state[index] != LEASED && resident_count[index] > 0)
#define FORWARDS_FORMER_LEASE(index) (HAS_NEW_LEASE(index) && border_has_permit && !border_has_fence[index])
#define MISDELIVERS(index) \
  (HAS_NEW_LEASE(index) && has_old_peers[index] && (has_other_guest[index] || !is_in_probation[index]))

active proctype monitor() {
  bool keeps_residents, is_fenced, is_isolated;
end:
  if
  :: atomic { CUTS_RESIDENT(0) || CUTS_RESIDENT(1) -> assert(keeps_residents) }
  :: atomic { FORWARDS_FORMER_LEASE(0) || FORWARDS_FORMER_LEASE(1) -> assert(is_fenced) }
  :: atomic { MISDELIVERS(0) || MISDELIVERS(1) -> assert(is_isolated) }
  fi
}
