# A listener was disconnected when its SRT grant expired, although a renewal was valid

**Found by** a tester of the clients (model-run).

**Symptom.** `certificate_expired` at the calling edge, a second call with the same expiring grant, and 453 missing packets.

**Cause.** An output used the oldest valid grant, and an open connection kept it to its end. A listener's passphrase is that of
its URL, so nothing ties the connection to a grant.

**Fix.** A grant that ends within 3 s comes last in the choice. An open connection takes the new plan, and its subscriber gets the
credentials through `Subscriber::replace_credentials`. For that, the pinned selector dials again once after a closed connection.

**Test.** `test_a_listener_keeps_its_connection_when_a_renewed_grant_expires`. The tester's case misses no packet.

**Cost.** One handshake inside the edge, and one lookup at the gateways, per renewal.

**Still open.** A revocation gives no notice, and a renewal that names other edges, or starts only at the expiry, cannot continue
the subscription. Those disconnect the listener as before. `test_a_listener_keeps_its_connection_when_a_renewed_grant_is_revoked`
is an expected failure.
