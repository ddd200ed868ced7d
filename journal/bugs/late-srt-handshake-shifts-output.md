# An SRT caller played late for 45 s after a delayed handshake

**Found by** [the run with 16 venues](../sixteen-venues-on-machines.md): 6 of 24 callers released 730,241 packets 15 to 100 ms late. The worst one was on time again 45 s after its first packet.

**Cause.** libsrt takes its time base from the arrival of the handshake, so a stall of either host, or a queue, shifts all of its output. It corrects that after 1,000 answers to its acknowledgements.
libsrt's sender answers all 100 a second. An edge answered one in 35 ms, to save CPU time.

**Fix.** The edge answers every one of the first 1,100.

**Test.** `SrtSenderTest.AnswersEveryAcknowledgementUntilTheReceiverHasCorrectedItsClock`.

**Cost.** About 800 more datagrams for each connection, in its first 11 s on air. The CPU time was not measured.

**Still open.** The first 10 s are late, as with libsrt's sender. No SRT message tells the sender the receiver's time base.
