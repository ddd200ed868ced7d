# A starting ingest refused a venue whose rights were extended

**Found by** a model-run tester. 14 of 20 publishers exited with status 3 when they started together with their ingests.

**Cause.** The ingest judged by its stored amendments before any gateway had sent newer ones. A node that is cut off did
the same.

**Fix.** An expiry, a suspension and `forbidden` are final only while the node's list is
[confirmed](../confirmed-refusals.md).

**Test.** `ConfirmationTest.*`, `test_a_publisher_waits_until_its_ingests_have_heard_a_gateway`.

**Cost.** See the journal entry.
