# What random damage still does to SRT links (open)

**Found by** a model-run test that damages, truncates and repeats 5% of the data and 20% of the control datagrams of four RIST and four SRT links for 60 s.

In 20 seeds, every RIST link recovered, and no worker restarted. Three seeds failed on one SRT link each:

| Symptom | Cause |
|---|---|
| `publish` still ran 7 s after SIGTERM | [Fixed](stop-waits-for-ended-connection.md) |
| A new connection released nothing for 40 s, and `publish` did not stop within 7 s | Probably a damaged handshake with a latency of up to 65 s. A peer may ask for that, so no timeout can tell them apart. Not traced |
| A link with FEC delivered 396 of 500 packets, 20 s after the damage had ended | Not traced. The host was heavily loaded |

**A crash in libsrt.** In an earlier run on overloaded cores, a calling input with a passphrase died of SIGSEGV in libsrt's receive thread, in its key wrapping, just after its connection
was closed. By the source of 1.5.1, `closeInternal` frees the cipher under a lock that the handling of a key message does not take. No call of its API avoids that, and no test
reproduces it. A [worker process](../rist-worker-process.md) would contain it, but SRT URLs may share a UDP socket within one process.
