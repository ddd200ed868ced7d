# A link to an outdated position took an aired match out of the chain

**Found by** a model-run tester.

**Symptom.** After a venue's power loss, or with a restored spool, `--follow` returned 1 of 53,024 packets as `complete`, and a plain replay marked the rest `aired:
false`.

**Cause.** The link named the position that the spool had stored last, and the chain took it for the parent's end.

**Fix.** Without a cut or an exact join, a link to an epoch of the same spool, or to one that ended over 30 s earlier, continues after all of its packets. The air time
tells whether the later ones aired. This also mends stored links.

**Test.** `SelectionModelTest`, and the sample `stale-link-v4` of release 0.3.0 in `test_stored_history.py`.

**Cost.** None.
