# A report whose period had not ended was final

**Found by** a model-run tester.

**How it showed.** With `--to` 20 s ahead, the status was 0 and the totals were final. Later they had 4.5 times the bytes.

**Cause.** The command replaced `--to` with the current time.

**Fix.** It fetches the elapsed part, and assesses the requested period. Incomplete totals are provisional.

**Test.** `test_the_totals_of_a_past_period_are_final_while_its_subscription_runs`, `IncompleteTotalsAreProvisional`.

**Cost.** Such a command now exits with 1.
