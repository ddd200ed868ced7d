# Replay stayed on a slow archive

**Found by** the independent storage test (model-run).

**How it showed.** With 1.5 s for each read of the nearest archive, 20 s of a feed took 71 s, while the other archive was idle.

**Cause.** The client left an archive only after 10 s without any reply.

**Fix.** The client adds up the time for which an archive has requests and sends nothing, less half the time that its replies cover. Above 1 s and
two round trips, the next archive gets the same requests, and is preferred from then on. The same replay takes 1.6 s. The age of the oldest request
would be the wrong measure: behind a slow access link, it would double the traffic.

**Test.** `Replay.LeavesAnArchiveWhoseDiskIsSlowerThanRealTime`.
