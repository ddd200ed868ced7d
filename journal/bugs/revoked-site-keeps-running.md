# A revoked site did not exit, and showed dead outputs as active

**Found by** a model-run tester. One of its feeds had been refused earlier.

**Cause.** `Site::has_ended` needed a certificate reason from every feed, and an ended feed keeps its reason. `GET
/outputs` ignored the verdict.

**Fix.** A site without a subscription asks the gateways every 10 s.
Otherwise one such reason suffices once all feeds have ended. An output's `state` can be `refused`, `queued` or
`suspended`, with a `reason`.

**Test.** `test_a_refused_output_is_shown_as_such_and_a_revocation_still_ends_the_site`,
`test_a_site_without_a_subscription_ends_after_its_revocation`.

**Cost.** Three more values of `state`, and a handshake every 10 s for an idle site.
