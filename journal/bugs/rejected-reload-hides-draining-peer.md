# Archives that had rejected the reload were healthy while their peers drained

**Found by** the independent test of the operator's tools (model-run).

**How it showed.** The edit that set `draining` also changed the new archives' `workers`, so they kept their old configuration. They were healthy, and the guide's next step removed every copy of a feed.

**Cause.** `caught_up` was judged by an archive's own view of who drains.

**Fix.** Inventories say whether their sender drains. An archive whose configuration lacks that is not caught up. That also covers an omitted reload.

**Test.** `CatchUp.AnArchiveThatDoesNotKnowThatAPeerDrainsIsNotCaughtUp`.
