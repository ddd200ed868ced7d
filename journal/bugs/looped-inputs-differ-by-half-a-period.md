# Limit: looped inputs that differ by over half of a period repeat or omit a pass

**Found by** reading the fix of [bug-restart-skips-short-loop.md](restart-skips-short-loop.md).

**Symptom.** A change of publishers repeats or omits one pass of a stream that loops byte for byte, without a gap.

**Cause.** Two copies whose lags differ by one period have the same payloads at the same times. A publisher that starts during the loop cannot tell them apart.

**Tried.** Always ending the search half of a period after the expected arrival repeated a later copy. Never ending it there omitted input after a restart.
The successor now chooses by whether its input began before the predecessor's end.

**Test.** `OverlappingLoopTest.ACopyThatIsLaterByOverAPeriodRepeatsNoPass` is expected to fail.

**Signal.** Every join in a recognized loop is `estimated`. The test is now `ACopyThatIsLaterByOverAPeriodJoinsAsEstimated`, and passes.
