# A site ran out of descriptors at the soft limit of 1,024

**Found by** the independent clients test (model-run).

**Cause.** An SRT listener output takes 8 descriptors for its feed and 2 per decoder, and nothing raised the limit: 251 of 320
decoders connected.

**Fix.** Every command raises its soft limit to the hard limit. Neither libsrt nor librist imports `select`.

**Test.** `test_the_soft_descriptor_limit_is_raised_to_the_hard_limit`.

**Cost.** None.
