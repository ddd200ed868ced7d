# `input_rejected` reported 1 of 100 packets

**Found by** a model-run tester.

**Symptom.** A burst of rejections within 5 s gave one event, with the count 1.

**Cause.** Only a later rejection wrote the next event.

**Fix.** The total follows after the interval, and at the exit.

**Test.** `test_a_burst_of_rejected_packets_is_counted_in_full`.

**Cost.** None.
