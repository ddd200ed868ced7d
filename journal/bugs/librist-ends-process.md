# One datagram crashed or hung a process with a RIST URL

**Found by** a model-run tester.

**Symptom.** Ten bytes without the secret, or a valid NACK on the simple profile's RTP port, crashed `publish` or `subscribe` with all of its outputs. An RTCP length of
0xffff hung it past SIGTERM. Random damage gave four more crashes, one a double free.

**Cause.** librist 0.2.7 ran in the process, and got every datagram. By its source it also trusts the length of a CNAME, of a NACK, of an XR block and of its RTP extension,
and frees an uninitialized pointer for an empty payload. The simple input sent its NACKs to any route that had brought something like RTCP.

**Fix.** [A supervised child process](../rist-worker-process.md) for each URL, and validation of all that reaches librist. The simple input answers only routes of its RTCP port.

**Test.** `RistWorkerTest`, `RistWorker`, `RistPacketValidation`, `RistTunnelReader`, `test_rist_worker.py`. The tests that suspend a process or count its threads now include
the worker.

**Cost.** At 35 Mbit/s, about 5% of a core at each end and 0.15 ms in total. One process per URL. A peer with a CNAME of over 127 bytes is ignored.
