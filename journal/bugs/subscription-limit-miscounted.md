# `--max-subscriptions` was exceeded for good, or enforced below the limit

- **Found by:** the independent admission test (model-run). The use of one ticket at two edges was a known limit.
- **How it showed:** two subscriptions ran with a limit of one after an edge restart or an outage of the gateways. After an edge crash, a holder below its
  limit was refused or suspended with `subscription_limit`.
- **Cause:** two inexact records had to agree. The coordinator's ledger missed the ends at a crashed edge and everything before its own start. The edges'
  counts per holder included a subscription at each of its edges. Only a returning ticket was ever checked.
- **Fix:** one record. Edges send all claims to each gateway on a new connection, and then each change. The ledger counts distinct subscriptions at edges
  that are up, answers `capacity_unconfirmed` while it cannot know, and audits running subscriptions at each change and every 2 s. The audit also ends the
  older of two primary claims that are both renewed. A subscriber no longer answers a denial that every edge would repeat with 30 moves a second.
- **Tests:** `tests/admission/subscription_limit_test.cpp`, `ClaimLedgerTest.*`.
- **Cost:** claim notices go to every gateway, and each keeps a ledger. The counts per holder are no longer sent.
- **Remains:** a modified subscriber that keeps moving a second claim between edges looks like one that keeps failing over.
