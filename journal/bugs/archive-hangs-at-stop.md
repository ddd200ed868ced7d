# An archive took 28 s to stop, and ignored a second signal

**Found by** a model-run tester. A `report` was waiting for records.

**Cause.** The query's waits had no stop condition. Signals were handled by an event loop that had already ended, so any
blocked step of a stop had this effect, such as a full log pipe.

**Fix.** A stop cancels the waits. A thread that needs no event loop ends the process 1 s after a second signal, a node
6 s after the first, and `subscribe` after 30 s.

**Test.** `test_a_node_stops_although_nobody_reads_its_log`.

**Cost.** One idle thread.
