"""The names and values by which the connector's processes find each other's rows."""

# In the external_ids of every northbound row that the connector owns: the UUID of its logical router.
ROUTER_KEY = "blocknat:router"
# In those of a transit switch. This is the operator's setting.
GATEWAY_KEY = "blocknat:gateway"
# In those of a NAT port, which ovn-northd copies to its binding.
GUEST_ID_KEY = "blocknat:guest-id"
ADDRESS_KEY = "blocknat:address"
IFACE_ID_KEY = "blocknat:iface-id"
# In those of a port group with an ACL: the hash of its match, so that a change replaces both.
GUARD_KEY = "blocknat:guard"
# In those of a VM's port and its binding: the instance to which Neutron has attached it.
DEVICE_ID_KEY = "neutron:device_id"
# Of the router on each transit switch. The agents take it for the guest's, so it must survive a migration.
ROUTER_MAC_ADDRESS = "02:63:00:00:00:01"
