# N470: without the connector, another instance that gets an OVN port also gets its replies

**Open.** It remains of N543. OVN's own state does not change when Neutron attaches a port to another instance: only an
external ID does, which no match expression can read. The central process changes the `guest_id`, and the chassis's process replaces the veth
when the port's interface changes. Either ends the flows, so both must be down. A stateful security group also drops the replies, unless it admits them as new
connections. [The decision](../../decisions/ovn-connector.md#without-a-running-connector) has the rejected fixes.

**Test.** `test_port_on_another_instance_gets_no_reply_without_the_connector` is expected to fail.
`test_security_group_drops_the_previous_instances_replies_without_the_connector` passes.
