# A replay covered one period of the grant, and a listing exceeded it

**Found by** a model-run tester.

**Symptom.** A replay across two windows returned the first and exited with 4. A listing of all feeds had 1,067 packets of which 400 were granted.

**Cause.** A listing has one period, and one of all feeds had none.

**Fix.** The client lists and replays one period after the other. For all feeds, archives confine each epoch to its first and last period; its row still includes the time
between two periods.

**Test.** `test_a_subscription_and_a_replay_get_only_their_windows`.

**Cost.** One listing per period.
