# N126: `status` reported an outage while the borders had only lost the controllers

- **Found by:** an independent tester, a model, beside N96.
- **Symptom:** `status` said "outage: tenants cannot connect" and `diagnose` "No border carries traffic", while the
  borders forwarded on their witnesses' permits.
- **Cause:** `describe_border_outage` took a border that no controller hears for one that forwards nothing.
- **Fix:** An agent's usage report says whether a forwarding border has answered it within 3 s. If no border is
  connected and a connected host says so, the cluster is degraded, and `diagnose` warns with `borders_isolated`.
- **Rejected:** Using the hosts' evidence while some border is connected: a border without a BGP session also answers
  that it forwards, which would hide that outage.
- **Cost and limits:** When every border dies, the outage is reported up to 8 s later, with the hosts' next reports.
  Older agents give no evidence. The outage is still reported if some borders are isolated and each connected one is
  broken.
- **Test:** `BorderOutageTest`, `tests/cluster/operations/test_isolated_borders.py`.
