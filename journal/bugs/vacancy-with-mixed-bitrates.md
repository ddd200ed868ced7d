# An edge whose lower ranks freed too little counted as a vacancy

**Found by** the independent check of the rights fixes, as a lead (model-run). A unit test confirmed it.

**How it showed.** A suspended subscription of 20 Mbit/s reported `edge_full` for good, which says that some edge could serve it. The only lower ranks had 2 Mbit/s each.

**Cause.** An edge reported only its lowest rank, and not how much bitrate a rank can displace.

**Fix.** It reports the ranks that must yield to free up to four evenly spaced rates, the last of them the largest declared bitrate.

**Test.** `Shortage.LowerRanksThatFreeTooLittleAreNoVacancy`.

**Cost.** A report names 80 of an edge's feeds in place of 96, which only guides placement.

**Limits.** Between two steps the estimate is optimistic, so no vacancy is missed. That needs bitrates below a third of the largest.
