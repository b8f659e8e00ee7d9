"""The libvirt connector, which deploy/libvirt/blocknat_hook.py starts. See docs/libvirt.md."""
