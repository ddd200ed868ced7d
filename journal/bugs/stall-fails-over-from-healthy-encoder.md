# A stall of `publish` took a healthy SRT encoder off the air

**Found by** the independent connectors test (model-run). In 1 of 36 stops of 700 ms, the backup aired for 5 s.

**Cause.** The input was judged 10 ms after the process resumed, before the library's threads had released what the kernel
had queued.

**Fix.** After a stall, the inputs get as long as it lasted, up to 200 ms, once for each silence.

**Test.** `InputHealth.WaitsForTheLibraryOnceAfterAStall`.

**Cost.** A failure during a stall is noticed up to 200 ms later. The loop wakes at least every 20 ms while an input is
healthy.
