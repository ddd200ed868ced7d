# A second table section in one TS packet was ignored

## Found by

The independent connector test (model-run).

## Symptom

With a radio and a video program on one PMT PID, subscriptions started up to 35 frames before a keyframe.

## Cause

Only the first section of a packet was read, so the stream seemed to have no video.

## Fix

Sections are read until the stuffing.

## Test

`PsiSection.ReadsEverySectionOfAPacketAndOneThatContinuesInTheNext`.

## Cost

None.
