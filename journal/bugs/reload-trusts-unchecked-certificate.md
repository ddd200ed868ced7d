# A site judged a new certificate by its own entries

**Found by** a model-run tester. SIGHUP with a revoked renewal ended the site. A renewal that `amend` had completed was
rejected. One within a delay of its start cost 4 s of every feed.

**Cause.** A client has no entries of another serial, and it dropped its connections before any node had seen the new
certificate.

**Fix.** The new certificate is a candidate. The site asks a gateway for its catalog with it, and changes over once that
covers every running feed and the edges serve it. Without an answer it keeps asking, and in the last 3 s of the old
certificate it changes over regardless. Trying the certificate on the live connections, with a way back, was rejected:
each failed attempt is a failover of every feed. Reloads have a thread of their own, so none delays a stop signal.
A refusal of the old certificate meanwhile [does not end the site](site-exits-while-renewal-is-pending.md).

**Test.** `test_the_network_judges_a_new_certificate_before_the_site_uses_it`,
`test_a_new_certificate_waits_for_a_gateway_and_holds_up_no_output`.

**Cost.** One handshake for a renewal. While no gateway answers, the outputs of the same reload wait for 3 s.
