# N24: a border whose TUN device was down stayed healthy

**Found by** an independent tester (a model). After `ip link set nat0 down` on one of three borders, half of the pings were lost, and `status` said healthy.

**Cause.** The uplink's state covered the default route and `ip_forward`, but not the device.

**Fix.** The border reports `uplink_down` while the device is down. It costs one netlink request per routing change.

**Test.** `test_border_whose_tun_device_is_down_is_withdrawn`. The reproducer passes.
