# N219: the upgrade steps left a backup host without backups

**Found by** an independent tester, a model. Once the controllers were upgraded, `backup save` of the 0.1.0 CLI failed with "snapshot has format_version=2, expected 1". The changelog upgraded the CLIs last.

**Cause.** The CLI decodes a snapshot before it saves it, and a released program cannot learn a later format.

**Fix.** The changelog's first step also upgrades the CLI that saves backups. No code changed, so there is no test and no cost.
