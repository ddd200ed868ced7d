# A subscriber exited at an expiry that had been postponed

**Found by** a model-run tester. Its link was cut from the `amend` until the previous expiry.

**Cause.** `Subscriber` issued the final refusal from its own copy of the rights.

**Fix.** That time ends the subscription and its record as before, but as the end of a window does: a successor asks the
gateways, and only their refusal is final.

**Test.** `test_a_site_outlasts_its_own_copy_of_an_expiry_that_was_postponed_while_it_was_paused`.

**Cost.** An expired subscriber exits a handshake later, and not while no gateway answers. One that missed the amendment
joins again at a keyframe.
