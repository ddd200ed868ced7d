# An SRT input counted losses falsely, or not at all

## Found by

The independent connector test (model-run).

## Symptom

With FEC and 1% loss, `lost_packets` was 607,994 although none was lost. When an encoder closed just after a loss, 99 packets that
had arrived were neither published nor counted.

## Cause

libsrt gives every rebuilt packet the message number 1. Its thread that skips holes ends with the connection.

## Fix

A loss is the smaller of the steps of the message number and the sequence number. What a connection has received and not released
when it is removed counts as lost.

Publishing those packets needs the connection to outlive the shutdown message. Filtering that message was rejected, because a
restarted encoder would then be refused for 500 ms.

## Test

`SrtInput.CountsNoLossForAPacketThatFecRebuilds` and `SrtInput.CountsWhatItHoldsBehindAMissingPacketWhenTheEncoderDisconnects`.

## Cost

The statistics are read at each wake-up instead of every 20 ms.

## No fix is possible between connections

Packets that are lost between two connections have no count. The input
receives the same datagrams as from an encoder that paused and reconnected: each connection starts at a random sequence number, and no handshake names the
previous one. An estimate from the bitrate would count every restart of an encoder as a loss.

Each reconnection is therefore reported as `input_loss_unknown` (`SrtInput.ReportsALossOfUnknownSizeBetweenTwoConnections`). A part of the argument was wrong: messages are numbered from 1,
so those that are lost before a connection's first released one can be counted, and now are (`SrtInput.CountsTheLostFirstMessagesOfAConnection`).
