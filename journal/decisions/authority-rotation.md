# Rotating the certificate authorities

**Problem.** The two CAs could not be replaced. A controller's disk holds both keys, so losing one meant a new
cluster and a restore, which ends every flow.

| Option | Verdict |
| --- | --- |
| Cross-sign the new CA with the old one, so that idle clients keep working | Not built. The CAs have `pathlen:0`, which allows only a self-issued intermediate, and the old key must stop being trusted in the end anyway. |
| Keep the rotation's state in the replicated log | Rejected. The keys would reach borders and backups, and certificates must be repairable without the store. |
| Trust everywhere, then reissue everywhere, then retire | Needs two rounds through 3,000 agents and every client. |
| Give a peer its new trust and its new certificate in one renewal, and switch the controllers last | Chosen. A certificate from the new CA is itself the proof that its holder trusts that CA. |

That proof fails for a program that renews but ignores the bundle, such as an agent of 0.1.0. A request must
therefore say that it saves the bundle; otherwise it gets the old issuer, and the rotation waits for it.

The issuer's number is the prefix of the serial number, so the controllers see it in every request without a
new field in the TLS layer.

etcd reads its own certificate for each handshake but its trusted CAs only at start, so a rotation needs two
rolling restarts of the controllers. Letting each controller restart its member by itself would need
coordination among them that the operator's `doctor --wait` already provides.

A first version saved the client inventory 2 s after a change. A test killed the controller in that window, and
the rotation then waited for a client that had renewed. That is safe, and ends at the client's next request.
The delay is now 50 ms, plus 1 ms per entry between writes.
