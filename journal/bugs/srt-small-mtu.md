# An SRT caller behind a small MTU got nothing

**Found by** a model-run tester.

**Symptom.** 0 of 1,000 payloads arrived at a path MTU of 1,280.

**Cause.** The SRT sockets forbade fragmentation like those of the network's own protocol, but SRT does not probe the MTU.

**Fix.** They allow it. IPv4 packets have no DF flag, so they also pass where ICMP is filtered.

**Test.** `test_a_caller_behind_a_small_mtu_gets_whole_payloads`.

**Cost.** Over IPv6 such a path is served without GSO.
