# Epochs that could not be saved blocked the others in a spool

**Found by** the independent operator test (model-run), by reading.

**How it showed.** With 32 epochs from before the grant's `--not-before` in a spool, a later leftover epoch was never saved.

**Cause.** An offer holds 32 epochs, and always took the same ones.

**Fix.** If no earlier epoch has made progress for 3 s, the offers move on to the next 31.

**Test.** `SavingRights.EpochsFromBeforeTheGrantDoNotKeepALaterOneFromBeingSaved`.

**Cost.** None.
