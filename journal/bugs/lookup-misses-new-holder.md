# The dashboard's lookup missed a new holder, and showed empty results under several matches

**Found by** a model-run tester.

**How it showed.** A part of a new holder's name gave "No subscription matches" and "Gaps (0)".

**Cause.** The list of names was loaded once for each period, and the report of the unresolved text was shown in any case.

**Fix.** A text without records reloads the list. Several matches show only their names.

**Test.** The lookup test in `tests/e2e/test_dashboard.py`.

**Cost.** One more query for each refresh of a text that matches no name exactly.
