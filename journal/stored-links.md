# Storing epoch links

A link, a role and the encoder switches are decided by the publisher, and replay must find them wherever it finds a saved packet.

| Question | Options | Choice |
|---|---|---|
| The spool's file | `epochs.v1`; `marks.v1`; a new one | `links.v1`. The first is kept only while packets are unsaved, and a link can come later. Neither has a version, so a new field would make stored spools unreadable |
| "Saved" waits for the link | The archive confirms only packets that an offer has described; the publisher ignores reports that answer an older offer | The second. The first adds up to 250 ms to every packet's save lag; the second adds about that once per change |
| The last position | Written continuously; written when the log is empty | When the log is empty, at most once a second. Otherwise the next publisher reads it from the log |
| An epoch without packets | Offer its link; skip it | Skip it. It would delay a publisher's exit while the archives are unreachable, and count towards the limit of epochs |

The design also stored the spool's last term. No reader needed it, so it was removed.

One more job at the spool's start changed the simulated disk's random numbers, and `Saving.LimitsTheCombinedBacklogRate…` then measured 104,000 packets a second against a limit of 95,000.
The first guess was requests that were outstanding when the interval began; an interval without any measured the same. The excess came from the other archive, whose copies are not limited. The test now subtracts those.
