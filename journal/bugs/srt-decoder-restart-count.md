# A restarted SRT decoder inflated `dropped_packets`

## Found by

The independent client test (model-run).

## Symptom

A decoder that was killed and started again missed 323 packets, and `dropped_packets` was 4,011.

## Cause

Its dead connection was served and counted until libsrt gave it up after 5 s.

## Fix

A connection that makes no progress after another one from its host was made counts only the packets up to then. Such a restart
still gives no `output_disconnected`, because the output has a receiver before the first connection is known to be dead.

## Test

`SrtOutput.CountsNoDropsForADeadConnectionOnceItsDecoderHasReconnected`.

## Cost

Of two decoders on one host, one that dies just as the other connects is undercounted.
