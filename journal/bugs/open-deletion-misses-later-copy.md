# A deletion without a past `--to` missed a standby's later copy

**Found by** a model-run tester, on real processes.

**Symptom.** With a standby's copy 15 s later and a dropout of the active input, `delete` with a future `--to` exited with 0. A replay then filled 396 deleted payloads from the standby's recording.

**Cause.** Such a hold ended at the command, because `--resume` located the end by `--to`, and would have erased later payloads too.

**Fix.** The hold covers a standby's recording for 30 s after the command. Every order has the digests of its last erased packets, and `--resume` erases what was stamped after the command only up to their copy.
Without matching digests it erases none of that. Archives list these packets as a second element of the same hold. Release 0.3.0 reads only the first one, so its `--resume` leaves them withheld and cannot erase them.

**Test.** `OpenDeletionOfLaterCopies.ErasesOnlyTheCopiesOfErasedPackets`.

**Cost.** What a standby records within 30 s of the command is withheld until `--resume`. A deletion without `--to` reads up to 1,024 packets of each of four epochs, and its order has their digests.

**Fixed later.** Packets that no archive had yet at the command had no digests, so `--resume` served their copies: 9 to 12 packets, or 0.15 s. If their publisher is connected, `delete` now waits for them
and reads them too, for up to `--timeout`. Test: `DeletionOfALiveFeed.ErasesTheLaterCopiesOfPacketsThatNoArchiveHadAtTheCommand`. Their timestamps would need no wait, but locate a copy only within the inputs' jitter.
