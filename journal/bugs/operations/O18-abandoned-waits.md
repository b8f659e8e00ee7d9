# O18: abandoned `wait` requests kept their connections

**Found by** an independent tester, a model: 1,024 sockets in CLOSE-WAIT locked everyone out of a controller.

**Cause and fix.** Nothing watched the socket while a request waited. The wait now ends at its next poll, within 50 ms, once
the client has closed the connection.

**Cost.** One check of the socket at each poll of a waiting request. A client that half-closes its connection ends its wait too.

**Test.** `test_abandoned_wait_releases_its_connection`.
