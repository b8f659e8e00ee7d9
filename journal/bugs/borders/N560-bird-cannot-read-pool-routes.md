# N560: Debian's BIRD could not read the address pools' routes

**Found by** an independent tester, a model, that ran BIRD as the user `bird`, as Debian's unit does. Each `configure` failed with
`Permission denied`, so no pool was announced.

**Cause.** The border's umask closes new files to other users. The tests ran BIRD as root.

**Fix.** The file, which holds only public prefixes, gets the mode 0644 before it gets its name.

**Test.** `test_pool_prefixes.py` checks the mode.
