# N245: every user of a host can read the flow log

**Found by** an independent tester, a model.

**Cause.** spdlog creates its files with mode 0666 minus the umask, and systemd's umask is 022. `guests`, `border.state` (every VM and lease),
the store's `state` and `clients.json` were 0644 too.

**Fix.** Each daemon adds 027 to its umask, which also covers libraries, etcd and future files. At its start it removes other users' access
from the files that 0.2.0 wrote, by name: `--data-directory` may be a directory that has other files. The units set `StateDirectoryMode=0750`.
The CLI already wrote keys and backups with 0600. Certificates and configuration files have no secret, and stay 0644.

**Cost.** A log shipper needs the file's group.

**Test.** `tests/cluster/operations/test_file_modes.py`.
