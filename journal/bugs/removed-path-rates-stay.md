# Deleting `path_rates_mbps` left the old limit in force

**Found by** the independent operator test (model-run).

**Symptom.** After the key was deleted and all nodes were reloaded, a feed above the old limit lost half of its packets between regions.

**Cause.** A gateway passed the rates to its links only if the list was not empty, so the links kept the previous list.

**Fix.** It passes the empty list too.

**Test.** `RelayTest.LiftsThePathRatesThatAReloadHasRemoved`.

**Cost.** None.
