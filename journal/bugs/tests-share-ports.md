# Tests received each other's datagrams

**Found by** a run of `.ci/run` on a fresh clone.

**How it showed.** `EmulatorTest.ReturnsRepliesToEachClient` received a RIST control datagram. In another run,
`test_a_suspended_subscriber_names_its_host_as_the_reason_for_gaps` never counted exactly `released_packets` datagrams.

**Cause.** All tests shared the ephemeral ports of 127.0.0.1, and a peer keeps sending to a port after its owner has closed it.
A socket that was bound to the port of a killed subscriber received 1,911 datagrams from the edges over 7 s.

The second failure was first treated as a wrong count in the product. 235 subscribers were suspended 20 times each on four
overloaded cores, each network in a namespace of its own: all 93,435 released packets arrived, once each. The failed run did not
record whether it had too many datagrams or too few, so a foreign datagram is the likely cause and not a proven one.

**Fix.** `tests/support/isolate_network.sh` gives each unit test and each pytest worker a network namespace.

**Test.** `test_network_isolation.py`. The subscriber's test now tells a foreign datagram from a wrong count.

**Cost.** A few milliseconds per test. Without root and without user namespaces the tests are not isolated, and say so.
