# N232: under `--fast-path on`, a reload needed `CAP_SYS_ADMIN`

**Found by** a model, and reproduced by an independent tester, also a model. An agent with the documented capabilities started, but cancelled every reload with
`cannot create a file system of type=bpf`. So did 3ece287, but not release 0.1.0.

**Cause.** `--check` mounted a private BPF file system, in order not to use the running agent's maps.

**Fix.** It creates its maps without pins.

**Cost.** None.

**Test.** `test_reload_with_a_required_fast_path_needs_no_sys_admin` fails without the fix.
