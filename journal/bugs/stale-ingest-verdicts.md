# A publisher acted on outdated answers of its ingests

**Found by** the independent operator and admission tests (model-run). A reload ended a publisher with status 3, or cost packets at a short
delay. A suspended publisher ran on for two minutes.

**Cause.** Ingests announced new parameters by closing the connection. A refusal counted whenever no other ingest was connected at that
instant, and a dead ingest counted as connected until its idle timeout.

**Fix.** New parameters travel in the next reply. An ingest that does not refuse contradicts a refusal until it has been silent for 1.5 s,
and for good if the two have already disagreed about the configuration.

**Test.** `SuccessionTest.NewParametersCloseNoConnection`, `AnIngestThatMissedAReloadDoesNotEndThePublisherWhenTheOtherFails`,
`TheAcceptanceOfAnUnreachableIngestDoesNotOutlastARefusal`.

**Cost.** While an ingest is down, a refusal is reported after 1.5 s, or a quarter of a longer delay.
