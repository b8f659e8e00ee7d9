# N486: a container's replies to a public `hostPort` client are dropped

**Open.** The container routes by destination, so the reply takes the NAT, which has no flow for it. A fix needs a route per connection,
as by a connection mark in the container, and an exception in the filter of [N547](N547-raw-frames-bypass-the-nat.md).

**Test.** `test_public_client_of_a_host_port_gets_a_reply` is expected to fail.
