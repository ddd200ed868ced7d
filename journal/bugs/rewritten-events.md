# A gateway's restart rewrote past events

**Found by** the independent records test (model-run). After a plain restart, a 10 s gap vanished from all archives.

**Cause.** The gateway led while it was still copying, took a closed part whose successor had not arrived for an open event, and extended it to the
present. The longer version wins everywhere.

**Fix.** A closed record is never current. A leader never lengthens a record that it did not start: it ends it where it stands, which cannot replace a
later version, and continues the event in its own. It writes only after each peer has sent everything or has not answered for 3 s. An archive says
when it is still reading its files.

**Test.** `RecordRetentionTest`: `AClosedPartWhoseSuccessorArrivesLateDoesNotChange`, `AStaleOpenVersionDoesNotReplaceTheFinalOne`,
`AGatewayWritesNoEventWhileAnArchiveLoadsItsFiles`.

**Cost.** After a gateway's start, the state is `unknown` until it has caught up, for a minute at most.
