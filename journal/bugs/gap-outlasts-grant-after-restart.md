# After a restart, a cut-off subscriber's gap outlasted its grant

**Found by** reading for an edge's restart, and by the independent test of the operator's tools (model-run) for the gateways'.

**How it showed.** A subscriber is cut off, its edge or its region's gateways restart, and its key is revoked or expires. Its gap grew for up to an hour.

**Cause.** The record outlasts restarts, but what tied it to a certificate was in memory: the edge's list of lost clients, and the gateways' connection numbers.

**Fix.** An edge adds the certificate's serial, issue time and expiry to each report, and a subscription's last record keeps them. The region's leader checks
them for each overdue subscription. The edge's list is gone; an edge still reports the rejection of an open connection.

**Tests.** `RightsEndTest.*`, `test_a_revocation_ends_a_silent_subscription_after_a_restart`.

**Cost.** 28 bytes in each forwarded report, and in each open record.
