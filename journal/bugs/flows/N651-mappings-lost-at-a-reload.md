# N651: a reload after a migration can end the mappings of one block (open)

A tester, a model, found this before any release.

**Steps.** Let a VM with `mapping: endpoint_independent` open ten sockets a second, each of which sends to a new peer every second. Migrate it and reload its agent, in turn.
In 5 of 7 runs of 7 to 18 rounds, the live sockets of one block got a second port for new peers right after a reload. Their existing flows continued, and
`blocknat_agent_unmapped_flows_total` stayed 0. Seven reloads without a migration showed nothing.

**Probable cause**, by reading. A transferred lease needs a probation. A restarted agent waives that only for the ranges that the table had open (`PortPool::has_served_datagrams`).
A closed range therefore starts its probation again, and `can_serve_mapping` removes its mappings. Any block that once had a probation should behave alike.

**Not tried.** A mapping's record could count as evidence that its range has served datagrams. That must not end a probation that had restarted before the sweep removed the mapping (S11).

**Test.** `test_mapping_on_a_closed_transferred_block_survives_a_reload` closes the block by a drain, and is expected to fail. It passes without the migration.
