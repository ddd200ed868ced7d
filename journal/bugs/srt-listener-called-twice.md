# Two edges sent to one listener

**Found by** a model-run tester.

**Symptom.** After a renewal for a new edge, or a change of the standby's `srt_address`, a listener got every packet twice.

**Cause.** Edges with different grants share no secret, and did not hear each other. An open connection also kept the addresses of its plan, as did a group's member.

**Fix.** The edges of all of the holder's grants take part in one election, at their current addresses.

**Test.** `test_no_second_edge_calls_after_a_renewal_for_other_edges_or_a_change_of_address`.

**Cost.** With several grants, ten queries a second per output and pair of edges.
