# W32: a rotation keeps every private key

**Found by** an independent tester, a model. A controller's key from before `authority rotate`, with the new certificate that the
controller shows to any TLS client, created an admin token.

**Cause.** A renewal sent the existing public key, so that replacing one file installed it atomically.

**Fix.** A node whose issuer is retiring generates new keys, and a controller refuses to certify the presented key under a newer
CA. Two files cannot be replaced at once, and curl and etcd read them by name. So `node.key` is replaced first, and holds the
certificate after the key. A reader uses that certificate if `node.crt` is for another key, and the owner then rewrites `node.crt`.
A symbolic link to a directory would also be atomic, but would break a copy of the three files. An ordinary renewal keeps its key.

**Cost.** A program that renews by itself needs a new key during a rotation. The rotation waits for nodes of an older release.
Between the two writes, a program that reads both files, such as etcd, can fail a handshake.

**Test.** `test_rotation_replaces_every_private_key` in `tests/cluster/operations/test_credential_lifetime.py`.
