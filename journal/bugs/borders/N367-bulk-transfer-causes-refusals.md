# N367: one tenant's bulk transfer made a border refuse other tenants

**Found by** a tester, a model. An upload filled a border's link of 100 Mbit/s. Another VM opened 500 short connections a second, of which 2,775 of 3,500 were
refused. Before admission control, all were completed.

**Cause.** Refusals count as useful up to 64 packets per new flow. That compared the packets of one border's link, whatever their size, with the new flows
of the whole region.

**Fix.** On a border's link, each 100 bytes count as a packet, and the rate is multiplied by the number of borders.

**Cost.** A link that is full of connections of over 6.4 KB each starts no refusals. Bulk traffic beside enough short connections still does, although
it is the cause. A border's workers still compare their packets with the region's flows. The factor for the borders has no test.

**Test.** `test_bulk_transfer_that_fills_a_borders_link_causes_no_refusal`, which fails without the fix.
`RefusesNothingIfBulkTrafficAloneExceedsTheCapacity` expects the remaining failure.
