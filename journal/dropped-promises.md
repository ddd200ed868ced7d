# Promises that the manual had weakened or dropped

A model-run tester checked 39 statements that an earlier cut of the manual had weakened or dropped, and 20 contradictions, at `9fda80bf`. All verdicts are model-labelled.
Most rest on an existing test or on the code, and were not run again.

| | The manual said so | It held, and the manual lacked it | Broken, wholly or partly | Not checked |
|---|---|---|---|---|
| Statements | 10 | 22 | 5 | 2 |
| Contradictions | 5 | 2 | 12 | 1 |

The manual has the missing statements again, where a user needs them. Left out are internal timings, and that several standbys work: four real takeovers were complete, but no test covers it.

Broken, and in the known issues:

- A rate below `uplink_mbps` is not found with under four sites or only SRT callers, and too high a value accepts and then suspends.
- A region refuses below its budget in the cases that `admission.md` lists, and no run with 15,000 requests has been clean.
- Takeovers have the limits of `standby.md`, and SRT and RIST outputs send late after a stall.
- A spool with wrong timestamps is served despite a deletion, and a slow disk breaks the 5 s of saving.
- A revoked subscriber can decrypt 4 s of captures, and a crashed piped encoder counts as off air.
- Links of 1.27 to 1.5 times the rate miss packets, and without NTP an asymmetric route shifts releases.

A client before protocol 4 gets no reason for its refusal, [by decision](protocol-evolution.md).

Not checked, for lack of CPU time: the rate at which a backlog is saved, and 600 Mbit/s through one output.
