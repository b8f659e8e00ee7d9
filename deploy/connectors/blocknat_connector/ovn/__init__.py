"""The connector for OVN, and so for OpenStack. See docs/ovn.md."""
