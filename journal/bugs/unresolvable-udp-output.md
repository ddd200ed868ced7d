# A `udp://` or `rtp://` name that did not resolve ended the whole site with status 2

**Found by** the independent clients test (model-run).

**Cause.** The name was resolved once, and a failure counted as bad usage, after which the unit does not restart.

**Fix.** The output has no receiver until the name resolves, which is tried every second. `replay` still exits with 2.

**Test.** `test_an_unresolvable_output_does_not_end_the_other_outputs`.

**Cost.** For `subscribe`, a mistyped name is a warning, as with SRT and RIST.
