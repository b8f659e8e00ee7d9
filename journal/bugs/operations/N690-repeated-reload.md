# N690: `host reload` soon after an agent's start reloaded it twice, and failed

**Found by** a model that wrote a cluster test: twice in a loop of starts and reloads.

**Cause.** The first attempt's query went to the dead predecessor's session, so the API answered 503 after 0.7 s. The CLI's retry got another reload ID,
and started the handover. The controller still retransmitted the first query for 3 s. That reached the successor, which took its ID for a new reload.

**Fix.** The reload's ID is the request's `blocknat-request-id`, which all attempts share. The agent ignores the ID of its last reload.

**Evidence.** `test_late_attempt_of_a_reload_request_starts_no_second_handover` fails without the fix.

**Cost.** None. A client that retries without that header can still cause a second reload, which loses no flow.
