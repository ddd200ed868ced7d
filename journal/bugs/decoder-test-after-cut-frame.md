# The test of an encoder switch failed now and then

**Found by** CI runs under load: 1 of 44 when it was traced.

**Cause.** A switch may cut the last picture short. If that ends within a macroblock, ffmpeg's H.264 decoder spoils
the next picture that the same thread decodes, and all that refer to it. The archived stream had every video packet of the new encoder, and
gave the same errors offline, at a picture that moved with `-threads`.

**Fix.** The test decodes each encoder's run of the delivered datagrams separately, which must be exact from its keyframe. The playing
decoder must show the same frames in the same order. Only after a picture that the killed encoder has truncated may that one and the next keyframe interval differ.

**Without the product.** The test's main clip, cut at 60 datagram boundaries and followed by the whole backup clip, corrupts that interval in 38
cases with one thread of ffmpeg 5.1, and in 40 with three. The test meets few of them because ffmpeg, as the encoder, sends each picture in a burst.

**Test.** `test_a_decoder_plays_on_through_a_switch_to_the_backup_encoder_and_back`.

The product's part is in `bug-switch-truncates-picture.md`.
