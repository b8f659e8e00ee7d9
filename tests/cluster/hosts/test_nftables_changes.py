"""Frequent changes of the host's nftables ruleset do not stop the agent's passes over its interfaces."""

from attachments import declare_vm, run_ip_commands, start_region, wait_for_guest

RULE_COUNT = 20_000
SET_UPDATER = """
while :; do
    nft add element ip bans addresses { 192.0.2.1 }
    nft delete element ip bans addresses { 192.0.2.1 }
done"""


def test_vm_attaches_while_set_updates_interrupt_each_dump_of_the_netdev_rules(create_cluster):
    cluster = start_region(create_cluster(), "off")
    run_ip_commands(cluster, "host-0", "link add shaper up type ifb", "link add other0 up type veth peer name other1")
    rules = "\n".join(f"ip id {index} counter drop" for index in range(RULE_COUNT))
    cluster.run_in("host-0", "nft", "-f", "-", input=f"""
        table ip bans {{ set addresses {{ type ipv4_addr; }}; }}
        table netdev guard {{ chain filter {{ type filter hook ingress device "other0" priority 0; {rules}; }}; }}
        """)

    updater = cluster.spawn_in("host-0", "sh", "-ec", SET_UPDATER)
    try:
        declare_vm(cluster, "web", "10.0.0.5", "port0")
        wait_for_guest(cluster, "web")
        assert updater.poll() is None, "the set updates have stopped"
    finally:
        updater.kill()
        updater.wait()
