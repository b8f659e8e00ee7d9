# H18: a labelled underlay address gives the wrong MTU

**Found by** an independent tester, a model. With the label `eth0:1`, the agent assumed 1,500 bytes on an underlay with 9,000.

**Cause.** `getifaddrs` returns an address's label, which was looked up as an interface's name.

**Fix.** `find_interface` takes the interface's index from the netlink dump. Cutting the label at the colon would not do: Linux
accepts any label.

**Cost.** None.

**Test.** `KernelInterfaceTest.UnderlayMtuIsThatOfTheInterfaceOfALabeledAddress`.
