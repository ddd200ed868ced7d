# `status` omitted a listener that no edge could call

**Found by** a model-run tester.

**Symptom.** After both edges had got new keys, nobody called the listener, and `status` exited with 0.

**Cause.** Each edge took a grant that it could not open for another edge's concern.

**Fix.** Such an edge asks the grant's edges, and reports the listener if none has claimed it for 3 s.

**Test.** `test_status_names_a_listener_whose_grant_no_edge_can_open`.

**Cost.** Ten queries a second per output from each other SRT edge of the region. Edges of 0.3.0 do not answer, so an unconnected listener can get this reason during an upgrade.
