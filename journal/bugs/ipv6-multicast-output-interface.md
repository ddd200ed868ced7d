# After 1 s of downtime, an IPv6 multicast output stayed on another network

**Found by** the independent clients test (model-run).

**Cause.** Without `localaddr`, the output pinned the interface of the route, and looked again only after a send error. Sends on
the fallback interface succeeded.

**Fix.** As with IPv4, such an output pins nothing, and the kernel routes each datagram.

**Test.** `Multicast.AnIpv6OutputReturnsToTheInterfaceOfItsRoute`.

**Cost.** None.
