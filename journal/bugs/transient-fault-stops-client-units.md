# A transient fault at start-up stopped a client's unit for good

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** With an address that was not assigned yet, or a full disk, `publish` and `subscribe` exited with 2, after which their units do not restart.

**Cause.** Every error in opening an input, an output, `--events` or `--admin` counted as bad usage.

**Fix.** An error says whether its errno is a state of the host, and that gives status 1. Archives and spools use the same flag.

**Test.** `test_an_address_that_is_not_assigned_yet_gives_a_status_that_the_units_restart`.

**Cost.** A mistyped local address also gives status 1. The process's other inputs and outputs start only once the fault has ended.

**Further cases**, from the independent connector test (model-run): a missing interface or address in `localaddr`, `miface` or `--interface`, a temporary
DNS failure, and `replay`'s outputs now give 1 too. So does a mistyped interface name, unless no interface can have it.
The test is `test_the_exit_status_tells_whether_a_restart_can_succeed`.
