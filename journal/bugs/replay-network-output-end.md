# A replay was `complete` although its RIST decoder had died, and never ended without a route

**Found by** the independent clients tests (model-run). A decoder that died within `buffer` of the end was not noticed. A
replay to an unroutable UDP address ran past `--timeout`.

**Cause.** The output waited 300 ms and asked for no sign of life. A refused datagram was offered again without limit.

**Fix.** Without a deadline, a RIST output stays for `buffer`, and its decoder counts only if it answers after that. It also
repeats its last packet, whose loss no later one would reveal. A simple-profile decoder that has never answered is trusted,
as a UDP one is. A UDP or RTP replay fails with status 1 if the host refuses a packet for `--timeout`, and at least 1 s.

**Test.** `RistTest.AnOutputNoticesAtItsEndWhetherItsDecoderIsAlive`,
`test_a_replay_to_an_address_that_the_host_refuses_fails_after_its_timeout`.

**Cost.** A RIST replay ends about `buffer` later. A decoder that leaves within that time makes it `incomplete`.
