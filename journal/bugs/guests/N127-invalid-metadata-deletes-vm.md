# N127: a typo in a running guest's metadata deleted its VM

- **Found by:** an independent tester, a model, as a lead from reading the libvirt hook.
- **Symptom:** After a misspelled attribute or `mac`, the hook deleted the guest's VM and so ended its flows. The
  documents say that invalid metadata is only logged.
- **Cause:** A guest whose metadata did not parse was left out of the list of guests, like one that has stopped.
- **Fix:** Such a guest's label and VM stay as they are. The label derives from the guest's UUID and MAC address and is
  kept only on that guest's own device, so it cannot reach another guest.
- **Limit:** A misspelled element or namespace looks like removed metadata, which deletes the VM.
- **Cost:** The VM keeps its earlier gateway and address until the metadata is valid again.
- **Test:** `test_invalid_metadata_keeps_the_vm_of_a_running_guest`.
