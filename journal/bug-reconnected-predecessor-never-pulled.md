# A stopped publisher that reconnects loses its last packets without a gap

**Found by** the independent test of the publisher fixes (model-run).

**How it shows.** With a handover during a 0.95 s cut, at a delay of 5 s, 91 packets are neither released nor reported.

**Cause.** Probably the `may_drain` branch of `PublisherGate` opens a link that is never pulled.

**Not fixed.**
