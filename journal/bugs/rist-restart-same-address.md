# A RIST input lost its buffer when the encoder restarted at one address

## Found by

The independent connector test (model-run).

## Symptom

The last 490 packets of the old run had arrived, and were neither published nor counted. A calling input lost them at every
restart.

## Cause

librist deletes a flow, with all that it holds, when its only peer announces another flow ID.

## Fix

A proxy owns the socket of a main-profile input, and gives each run of a sender its own loopback address. It recognizes a run by
its SSRC, or, with encryption, by a new nonce whose sequence number does not continue. A calling input starts a second receiver
and lets the first drain. Packets are taken from the callback of librist, because it frees its output queue while another thread
reads it.

The simple profile and multicast have a proxy too: see bug-rist-simple-profile-flows.md and bug-rist-multicast-interface.md.

## Test

`RistInput.*`.

## Cost

Each datagram of a main-profile input crosses loopback once more, in one more thread.
