# Very many deleted epochs stopped the comparison of archives

**Found by** the independent operator test (model-run), as a lead, and reproduced in virtual time.

**How it showed.** Deleted epochs stay known, and the first inventory on a channel had all of them. Above 32 MiB, which are about 70,000 ordinary epochs, the sender closed the channel.
No restarted archive would have caught up or vouched again. A listing of all feeds, with which `prune` begins, failed in the same way.

**Fix.** An inventory has at most 2,048 changes, and a peer counts as compared only after the last part. A listing of all feeds names a wholly deleted epoch only with its range.

**Test.** `CatchUp.MoreDeletedEpochsThanOneMessageHoldsAreComparedAndListed`.

The listing of one feed failed above about 70,000 epochs too. It now comes in parts of 2,048 (`CatchUp.AFeedWithMoreDeletedEpochsThanOneMessageHoldsIsListed`).
Forgetting an epoch instead is not safe while a backup may hold it.
