# O19: `interface` had no length limit

**Found by** an independent tester, a model: ten VMs with 7 MB of leading zeros in `udp:` made every backup unrestorable.

**Cause and fix.** The number's parser accepts any count of digits, and the text is stored as given. Validation now limits it
to 63 characters. The parser is unchanged, so that stored VMs keep working.

**Cost.** A declaration with a longer `interface` is refused, also if such a VM is already stored.

**Test.** `test_long_interface_is_rejected`.
