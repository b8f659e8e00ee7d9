/*
 * Live migration: rule S13 (migration.md).
 *
 * One VM moves from host 0 to host 1, and from there to host 2, with one block of which one UDP tuple
 * is modeled. Move N leads to host N, and the second may start before the first has ended. The block
 * has the lease N while the log gives it to host N, and is finally another VM's.
 *
 * Safety:
 *   P1  A reply reaches only the guest that opened the flow. Another guest or VM uses the tuple only
 *       after the hold of its last packet, and after its long hold.
 *   P2  No flow passes a border after a newer flow on the same tuple.
 *   P4  A sealed source resets no flow that the destination has.
 *
 * Each host may have either of two guests, so a declaration may be wrong. Hosts and borders learn of
 * the log with unbounded delays, and a border may forward every lease since the last fence. The
 * leader may end a move at any time, which covers dead and silent hosts. border_permits.pml checks
 * the fence, which is one step here.
 *
 * Each WEAK_* macro removes one rule. tests/models/test_migration.py lists the configurations.
 */

#define HOST_COUNT 3
#define MAX_FLOWS 2
#define FREE 3
#define FOREIGN 4
#define NOBODY 2

mtype = { ANNOUNCED, DECLARED, TRANSFERRED, ENDED, COPYING, BORROWING, OWNING, SEALED, STOPPED };

/* The log. */
mtype move[HOST_COUNT] = ANNOUNCED;
byte lease = 0;
byte logged_hold_owner = NOBODY;
byte forwarded_leases = 1;

/* Each host. */
mtype phase[HOST_COUNT] = COPYING;
bit guest[HOST_COUNT];
bit has_probation[HOST_COUNT];
/* The record of the tuple: its flow or 0, and whether it is live or held for `owner`. */
byte flow[HOST_COUNT];
bit is_live[HOST_COUNT];
byte owner[HOST_COUNT];
/* The record expires only after a silence that this host has observed. */
bit is_current[HOST_COUNT];
/* Of a long hold that the log lacks. */
byte hold_owner[HOST_COUNT] = NOBODY;

/* What the Internet has seen. */
byte flow_count;
byte newest_flow;
byte peer_guest = NOBODY;
byte stream_guest = NOBODY;
bit has_foreign_packet;
/* The stream began on an alias, and its block is not transferred yet. */
bit is_stream_relayed;
bit has_lost_destination;

inline clear_record(host) {
  flow[host] = 0;
  is_live[host] = false;
  owner[host] = 0;
  is_current[host] = false;
}

inline end_flow_of_other_guest(host) {
  is_live[host] = is_live[host] && owner[host] == guest[host];
}

inline copy_table(source, destination) {
  flow[destination] = flow[source];
  is_live[destination] = is_live[source];
  owner[destination] = owner[source];
  is_current[destination] = false;
#ifndef WEAK_FORGET_PROBATION
  has_probation[destination] = has_probation[source];
#endif
#ifndef WEAK_FORGET_LONG_HOLD
  hold_owner[destination] = hold_owner[source];
#endif
#ifdef WEAK_ADOPT_FORMER_GUESTS_RECORD
  owner[destination] = (flow[source] != 0 -> guest[source] : 0);
#endif
#ifndef WEAK_SKIP_GUEST_CHECK
  end_flow_of_other_guest(destination);
#endif
}

/* The fence, the quarantine and the next holder's probation. */
inline revoke_block() {
  forwarded_leases = 0;
  peer_guest = NOBODY;
  lease = FREE;
}

/* A long hold is lost with the last host that has seen its stream: see docs/promises.md. */
inline excuse_unlogged_hold() {
  stream_guest = (logged_hold_owner == NOBODY && (!is_stream_relayed || has_lost_destination) ->
                  NOBODY : stream_guest);
}

#define IS_FORWARDED(host) (forwarded_leases & (1 << (host)))
#ifdef WEAK_TRANSLATE_AFTER_SEAL
#define OWNS(host) (phase[host] == OWNING || phase[host] == SEALED)
#else
#define OWNS(host) (phase[host] == OWNING)
#endif
#define TRANSLATES(host) (OWNS(host) || phase[host] == BORROWING)
#define HAS_PATH(host) (OWNS(host) && IS_FORWARDED(host) || \
                        phase[host] == BORROWING && phase[host - 1] == SEALED && IS_FORWARDED(host - 1))
#define PERMITS(holder, host) (holder == NOBODY || holder == guest[host])

#ifdef WEAK_EXPIRE_ON_ALIAS
#define MAY_EXPIRE(host) TRANSLATES(host)
#else
#define MAY_EXPIRE(host) (phase[host] == OWNING)
#endif

#ifdef WEAK_USE_EARLY_COPY
#define HAS_FINAL_SLICE(host) (phase[host - 1] == SEALED || phase[host - 1] == OWNING)
#else
#define HAS_FINAL_SLICE(host) (phase[host - 1] == SEALED)
#endif

#ifdef WEAK_REUSE_BEFORE_DESTINATIONS_REPORT
#define AWAITS_LONG_HOLDS false
#else
#define AWAITS_LONG_HOLDS (lease < HOST_COUNT - 1 && hold_owner[lease + 1] != NOBODY)
#endif

proctype agent(byte host) {
end:
  do
  :: d_step { TRANSLATES(host) && !is_live[host] && !has_probation[host] && flow_count < MAX_FLOWS &&
              (flow[host] == 0 || owner[host] == guest[host]) &&
              PERMITS(hold_owner[host], host) && PERMITS(logged_hold_owner, host) ->
       flow_count++;
       flow[host] = flow_count;
       is_live[host] = true;
       owner[host] = guest[host] }
  :: d_step { is_live[host] && HAS_PATH(host) ->
       assert(owner[host] == guest[host]);
       assert(!has_foreign_packet);
       assert(flow[host] >= newest_flow);
       assert(PERMITS(peer_guest, host));
       assert(PERMITS(stream_guest, host));
       newest_flow = flow[host];
       peer_guest = guest[host];
       is_current[0] = false;
       is_current[1] = false;
       is_current[2] = false;
       is_current[host] = phase[host] == OWNING }
  :: d_step { is_live[host] && HAS_PATH(host) && peer_guest == guest[host] && stream_guest == NOBODY ->
       stream_guest = guest[host];
       is_stream_relayed = phase[host] == BORROWING && lease != host;
#ifndef WEAK_IGNORE_RELAYED_STREAM
       if
       :: is_stream_relayed -> hold_owner[host - 1] = guest[host];
       :: else;
       fi;
#endif
       hold_owner[host] = guest[host] }
  :: d_step { hold_owner[host] != NOBODY && (lease == host || lease + 1 == host) ->
       logged_hold_owner = hold_owner[host];
       hold_owner[host] = NOBODY }
  :: d_step { TRANSLATES(host) && guest[host] == 0 -> guest[host] = 1; end_flow_of_other_guest(host) }
  :: d_step { phase[host] == COPYING && guest[host] == 0 -> guest[host] = 1 }
  :: d_step { MAY_EXPIRE(host) && (flow[host] != 0 || has_probation[host]) ->
       peer_guest = (is_current[host] -> NOBODY : peer_guest);
       has_probation[host] = false;
       clear_record(host) }
  :: d_step { phase[host] == OWNING && flow[host] == 0 && hold_owner[host] == NOBODY && lease == host ->
       phase[host] = STOPPED;
       if
       :: host != 0 -> revoke_block();
       :: else -> peer_guest = (has_probation[host] -> NOBODY : peer_guest); lease = FREE;
       fi }

  /* As a source. It passes on only a block that the log has given it. */
  :: d_step { host < HOST_COUNT - 1 && phase[host] == OWNING -> phase[host] = SEALED }
#ifdef WEAK_FORGET_SEAL_AT_RESTART
  :: d_step { phase[host] == SEALED -> phase[host] = OWNING }
#endif
  :: d_step { phase[host] == SEALED && move[host + 1] == ENDED ->
#ifdef WEAK_RESET_FROM_SOURCE
       assert(!(is_live[host] && is_live[host + 1] && phase[host + 1] == OWNING && IS_FORWARDED(host)));
#endif
#ifdef WEAK_RESUME_AFTER_ABORT
       phase[host] = (lease == host -> OWNING : STOPPED) }
#else
       phase[host] = STOPPED;
       clear_record(host) }
#endif
  :: d_step { phase[host] == STOPPED && lease == host && hold_owner[host] == NOBODY && !AWAITS_LONG_HOLDS ->
       revoke_block() }
#ifdef WEAK_FREE_SEALED_BLOCK
  :: d_step { phase[host] == STOPPED && lease == host && host == 0 -> excuse_unlogged_hold(); lease = FREE }
#endif
#ifdef WEAK_FREE_TRANSFERRED_BLOCK
  :: d_step { phase[host] == STOPPED && lease == host && host == 2 -> excuse_unlogged_hold(); lease = FREE }
#endif

  /* As a destination. */
  :: d_step { phase[host] == COPYING && HAS_FINAL_SLICE(host) ->
       copy_table(host - 1, host);
       phase[host] = BORROWING }
  :: d_step { phase[host] == BORROWING && lease == host ->
#ifndef WEAK_KEEP_HOLD_AGE
       is_current[host] = true;
#endif
       phase[host] = OWNING }
  :: d_step { phase[host] == BORROWING && move[host] == ENDED -> phase[host] = STOPPED; clear_record(host) }
  /* It dies, or is silent for so long that the leader stops waiting for its long holds. */
  :: d_step { lease + 1 == host && (phase[host] == BORROWING || phase[host] == STOPPED) ->
       phase[host] = STOPPED;
       move[host] = ENDED;
       clear_record(host);
       hold_owner[host] = NOBODY;
       has_lost_destination = true }
  od;
}

#ifdef WEAK_TRANSFER_WITHOUT_REPORT
#define HAS_REPORTED(host) true
#else
#define HAS_REPORTED(host) (phase[host] == BORROWING)
#endif

inline transfer_block(host) {
  move[host] == DECLARED && HAS_REPORTED(host) && lease == host - 1 ->
  move[host] = TRANSFERRED;
  lease = host;
  is_stream_relayed = false;
  forwarded_leases = forwarded_leases | (1 << host);
#ifdef WEAK_TRANSFER_WITHOUT_REPORT
  is_current[host] = true;
  phase[host] = OWNING;
#endif
}

proctype leader() {
end:
  do
  :: d_step { move[1] == ANNOUNCED -> move[1] = DECLARED }
  :: d_step { move[2] == ANNOUNCED && move[1] != ANNOUNCED -> move[2] = DECLARED }
  :: d_step { transfer_block(1) }
  :: d_step { transfer_block(2) }
  :: d_step { move[1] != ENDED -> move[1] = ENDED }
  :: d_step { move[2] != ENDED -> move[2] = ENDED }
  :: d_step { lease < FREE && !AWAITS_LONG_HOLDS -> excuse_unlogged_hold(); revoke_block() }
  :: d_step { lease == FREE -> lease = FOREIGN }
  :: d_step { lease == FOREIGN && logged_hold_owner == NOBODY ->
       assert(peer_guest == NOBODY);
       assert(stream_guest == NOBODY);
       has_foreign_packet = true }
  od;
}

init {
  atomic {
    phase[0] = OWNING;
    if
    :: skip;
    /* The block was revoked from another VM, whose peer may still send. */
    :: has_probation[0] = true; is_current[0] = true; peer_guest = NOBODY + 1;
    fi;
    run agent(0);
    run agent(1);
    run agent(2);
    run leader();
  }
}
