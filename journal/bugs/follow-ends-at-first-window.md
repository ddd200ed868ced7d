# `--follow` exited at the end of a window, although the holder had a next one

**Found by** a model-run tester.

**Symptom.** The status was 3, and the output lacked a window that began 6 s later.

**Cause.** A listing covers one period of the grant, and the follower never asked for another. It also exited as soon as the window's end was due, whatever it had delivered by then.

**Fix.** At that time the archives locate the end, as they do for `--to`. Once the last packet before it is delivered, the follower waits for the next period of its own amended grant,
and starts there like another replay, at the same distance. The output has a `discontinuity`, and the last event names the time that is left out.

**Test.** `test_a_subscription_and_a_replay_get_only_their_windows`. It had expected the exit at the first window's end, and now expects the packets of a replay of both.
