# A site exited although it had been given a valid renewal

**Found by** a model-run tester. The previous certificate was revoked 1 s after SIGHUP with a renewal that started then.
`subscribe` exited with status 3, which its unit does not restart. Release 0.3.0 continued after a gap.

**Cause.** A new certificate is [a candidate](reload-trusts-unchecked-certificate.md) until the network serves it, and a
refusal of the previous one was final in that time too.

**Fix.** A feed that is refused while a profile is pending keeps its outputs open, and does not end the site. Once the
profile is in use or rejected, the feed is requested again, and only that refusal is final. An exit with status 1
came first, but it closed every output and needed a supervisor.

**Test.** `test_a_pending_renewal_decides_whether_a_revocation_ends_the_site`.

**Cost.** If both certificates are revoked, the site exits once a gateway has refused the new one, about 1 s later.
