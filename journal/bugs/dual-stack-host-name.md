# A dual-stack host name delivered nothing without an IPv4 route

**Found by** a model-run test. The resolver erased the IPv6 addresses of a name that had an IPv4 address.

**Fix.** Inputs and outputs take all addresses that have a route, IPv4 first. A UDP output checks the routes every second. Its first version moved on whenever writes failed, and after a flap of the interface could have stayed on
IPv6, where most decoders do not listen. Names in `network.toml` keep the old rule, because every host
must get the same address, whatever its routes.

**Test.** `DualStackTest.*`.

**Cost.** A caller whose IPv4-only peer is down spends every second attempt of 3 s on IPv6.
