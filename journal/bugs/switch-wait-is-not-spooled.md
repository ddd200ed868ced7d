# No input was spooled while a switch waited for the end of a picture

**Found by** the independent connector test (model-run).

**Symptom.** After a command to leave an encoder whose video had stopped, a SIGKILL lost 450 ms of both inputs. At a delay of 100 ms, the backup's start point was a gap.

**Cause.** `finish_picture` withheld both inputs until the next picture, or for the input timeout, which can be the whole delay.

**Fix.** The active input airs during the wait. The wait ends 100 ms after the last video, or at the hold limit.

**Test.** `InputSwitcherTest.ACommandedSwitch*`.

**Cost.** A picture that outlasts the hold limit is truncated. The next encoder is not on the air during the wait, so a SIGKILL then ends the recording with the previous one.
