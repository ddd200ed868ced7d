# The lab's network slowed down with the relays, and the report hid it

**Found by** a profile of `weak-subscribers.toml` while it collapsed.

**How it showed.** On a slow host, 0.2.0 and every later commit delivered almost nothing even on 32 cores, although no gateway had late input and a fifth of the cores were idle.

**Cause.** The scenario's paths have no limit on their packet rate, but the emulator had two.

- It had two threads for the links between 42 gateways. They were 65% to 83% busy in a healthy run, and full from the first search on.
- Its nice value was one below that of the gateways, so on a full machine it got a gateway's share of a core.

A thread that is behind stops reading, so datagrams waited in its sockets. `emulator_lag_max_ms` did not count that.

**Fix.** The number of threads follows the number of links between gateways, up to a fifth of the cores as before. With a delay above 1 s they are real-time, like the load generator's. The lag includes the wait in the sockets.

This changes the instrument and no scenario, limit or seed. Behind the old emulator, a large mesh still collapses: see [bug-collapse.md](collapse.md).

**Test.** `HostResourcesTest.TheEmulatorGrowsWithTheGatewayMesh`.
