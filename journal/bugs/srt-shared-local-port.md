# Two SRT rendezvous URLs with one port number exited with 2

**Found by** the independent client test (model-run).

**Symptom.** `subscribe` with `srt://A:9000?mode=rendezvous` and `srt://B:9000?mode=rendezvous` failed with "Address already in use". Release 0.2.0 served both.

**Cause.** Each caller had got a UDP socket of its own, so that its link blocks no other, and rendezvous takes its local port from the URL.

**Fix.** If the port is taken, libsrt binds it, which succeeds only by sharing a socket of this process.

**Test.** `SrtOutput.TwoCallersShareALocalPort`.

**Cost.** Such URLs are not isolated: each send on a blocked link delays the others by up to 5 ms.
