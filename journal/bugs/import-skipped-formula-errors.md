# An import skipped rows that start with a formula error

**Found by** a model-run tester.

**How it showed.** A row whose first cell was `#N/A` or `#REF!` was dropped without a warning, and its holder lost that window.

**Cause.** Any row that started with `#` was a comment.

**Fix.** A comment starts with `#` and a space, which no error value does in any language.

**Tests.** `RightsSheetTest`.

**Cost.** A comment without the space is now an error that says so.
