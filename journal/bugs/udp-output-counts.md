# A UDP output reported the wrong packets as sent

## Found by

The independent connector test (model-run).

## Symptom

On a slow link with an MTU of 1,300, 127 of 30,000 packets were repeated and 391 were missing without a gap. Behind a short egress
queue, 10,921 never left the host, with no gap.

## Cause

After a refusal of GSO the sender went on past `EAGAIN`, and the output took the number of successes for a prefix. Without
`IP_RECVERR`, Linux reports success for a datagram that the queue drops.

## Fix

`send_until_error` stops at the first refusal. The output sets `IP_RECVERR`, and repeats a send that failed for an ICMP error of
an earlier datagram. While the socket has a backlog it sends without GSO, because `tbf` reports success if it takes any part of a
batch.

A queue that drops from its head tells no sender, and the first batch of a burst can still be taken in part.

## Test

`UdpOutput.TakesOnlyAPrefixWhenTheKernelRefusesGso`, `UdpOutput.DoesNotTakeWhatTheInterfacesQueueDrops`,
`UdpOutput.IsNotBlockedByAClosedPort`.

## Cost

One `ioctl` per write, and no GSO during a backlog.
