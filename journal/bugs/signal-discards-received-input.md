# SIGTERM discarded what an SRT or RIST input had received

**Found by** the independent clients test (model-run).

**Cause.** `publish` closed its inputs 20 ms after the signal, whatever the library's latency buffer held: 341 of 1,500 packets
with RIST's defaults, without a count.

**Fix.** The input ends its receive delay and 100 ms after the signal. The timeout for saving starts then.

**Test.** `test_a_signal_publishes_what_the_input_has_received`.

**Cost.** A stop takes that much longer: 1.1 s with RIST's defaults, 0.22 s with SRT's.
