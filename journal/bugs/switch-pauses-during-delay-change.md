# While the feeds move to a lower delay, a switch stops the output for a keyframe interval

**Found by** a tester of the clients (model-run). **Open**, and no fix was tried.

**Symptom.** Pauses of 1.6 s, 0.8 s and 1.6 s at three switches, without a `gap`. With a constant delay, none exceeds 0.7 s.

**Cause, by reading.** `Destination::plan_start` schedules the switch by the keyframe's slot, 0.6 s ahead. That slot then moves
about 0.1 s earlier, so `can_start_at` skips the keyframe, and the old feed ends anyway. Both feeds would have to follow the slot.

**Test.** `open_bugs/switch_during_delay_change_pauses_output.py`, an expected failure.
