# A RIST input released nothing of GStreamer's `ristsink`

**Found by** a model-run test with two `bonding-addresses` and 2% loss. With GStreamer 1.22, 2 of 3 runs released nothing.

**Causes**, from a capture:

1. librist signs its receiver reports with the sender's SSRC. GStreamer takes that for a collision, sends BYE and changes its SSRC. The simple profile's proxy now changes one bit of it.
2. GStreamer also sends reports with the odd SSRC of its retransmissions. librist takes that for a new flow of the peer, and deletes the old one with its buffer. Those reports are now dropped.

The first fix alone made it worse: 8 of 8 runs released nothing. Wrong guess: librist's session timeout of 250 ms, which the log showed. It was a consequence of the abandoned SSRCs.

**Result.** With `broadcast`, 4 of 4 runs delivered all 600 packets. With `round-robin`, 4 runs lost 4 to 8 of 600, all counted: GStreamer answered the range NACKs for only one of its links.
The simple profile now sends bitmask NACKs, which VSF TR-06-1 requires every sender to support. Two runs lost 0 of 1,140 packets each, and two with range NACKs 10 and 12.

**Test.** `RistTest.ASimpleInputDoesNotReportWithTheSsrcOfItsSender`, `RistTest.ASimpleInputLosesNothingAtAReportWithTheSsrcOfTheRetransmissions`,
`RistTest.ASimpleInputRequestsALostPacketWithABitmaskNack`. CI does not run GStreamer.
