# Paired publishers repeated passes of a loop if both inputs lost datagrams

**Found by** the independent check of the fixes (model-run).

**Symptom.** Both inputs of a 2 s loop lost 2% of their datagrams, and differed by 30 ms. Subscribers got 3,124 to 3,528 payloads of 2,800 sent.
Replay repeated whole passes too, and exited with 0. Without the loop or the losses, nothing repeated.

**Cause.** Not traced. The losses cause `input_incomplete` takeovers, which presumably align the inputs at another pass.

**Open.** No fix was attempted.

**Test.** `StandbyTest.RepeatsNoPassOfALoopIfBothInputsLoseDatagrams` (expected failure) covers the live output.

**Fixed since.** The guess was right: without `input_incomplete` takeovers nothing repeats. They now need an `exact` join. The cost is that a loop's input losses stay unfilled live.
