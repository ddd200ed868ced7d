# A switch of encoders truncated a picture

**Found by** CI (`bug-decoder-test-after-cut-frame.md`).

**Symptom.** After a switch, ffmpeg's H.264 decoder showed errors for one more keyframe interval.

**Cause.** A return or a command ended the active input at the time of the other one's keyframe, also within a picture.

**Fix.** The switch waits for the start of the active input's next picture, within the limits of `bug-switch-wait-is-not-spooled.md`. The rest of the current one airs at the keyframe's time,
and its last datagram ends with its last MPEG-TS packet.

**Test.** `InputSwitcherTest.ACommandedSwitch*`, and the return in `test_a_decoder_plays_on_through_a_switch_to_the_backup_encoder_and_back`.

**Cost.** The rest of that picture leaves as a burst, and its last datagram can be shorter than the encoder's.

**Still open** for an encoder that fails within a picture (`ASwitchAirsNoTruncatedPicture`, expected to fail). The first part has then aired already.
To omit it, the publisher would have to keep every picture out of the feed and the spool until it is complete. A killed publisher would lose that picture,
although it may lose only about 10 ms of input, so that was not built.
