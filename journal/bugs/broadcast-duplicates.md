# A UDP input published each broadcast datagram 20 times

## Found by

The independent connector test (model-run).

## Symptom

1,000 broadcast datagrams became 20,000 packets, live and in replay.

## Cause

Under a small `rmem_max` an input has a group of sockets, and the kernel gives each a copy of a broadcast datagram.

## Fix

`IP_PKTINFO` identifies broadcast datagrams, and only the first socket's copies and drops count.

## Test

`UdpInput.DeliversABroadcastDatagramOnceFromSeveralSockets`.

## Cost

A broadcast stream has the queue of one socket, and its copies are still read.
