# A new URL beside a failed recording ended the feed

**Found by** a model-run tester. The change succeeded, and neither output got a packet.

**Cause.** The receiver ended itself when all of its outputs had failed, which was also its state between the removal
and the addition.

**Fix.** The site decides that, after a whole change. Also, a switch back just before the other feed's first keyframe
had no `previous_feed`, which broke the RTP numbers. It now names that feed.

**Test.** `test_a_new_url_beside_a_failed_output_gets_packets`.

**Cost.** `previous_feed` can name a feed that the decoder never got.
