# The send buffer of a broken SRT connection counted as delivered

## Found by

The independent connector test (model-run).

## Symptom

With `latency=5000` and a cut of 8 s, `dropped_packets` was 22 instead of about 2,550.

## Cause

Only the drop statistics of libsrt were read, and they end with the connection.

## Fix

The unacknowledged packets of a connection that ends while it is silent, or at the end of the output, count as dropped. A decoder
that acknowledges until it closes has left by choice.

## Test

`SrtOutput.CountsTheSendBufferOfAConnectionThatBreaks`.

## Cost

Packets whose acknowledgement alone was lost count too.
