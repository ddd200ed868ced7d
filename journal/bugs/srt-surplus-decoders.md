# Surplus SRT decoders that called at once were accepted and closed, without code 1402

**Found by** a lead of the independent connector test (model-run). At an input, the later of two encoders that called within some
milliseconds displaced the earlier one.

**Cause.** The handshake counted only the connections that the endpoint had already taken from libsrt's queue.

**Fix.** It also counts those that have passed the handshake and wait in that queue.

**Test.** `SrtOutput.RejectsTheSurplusOfDecodersThatCallAtOnce`, which failed in 4 of 5 runs without the fix.

**Cost.** None.
