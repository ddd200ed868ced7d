# Reloading a subscriber's profile

SIGHUP killed `subscribe` without its final record, as did every other signal but SIGINT and SIGTERM (model-run test). Users send it to reload, and the profile is the only file.

| How a new certificate takes over | Result |
|---|---|
| A second subscription beside the first | Not built: both are billed while they overlap, and a limit of one subscription refuses it |
| Close, then request again, and keep the release buffer | With `--max-subscriptions 1` the request overtook the close, and the refusal's retry cost 1,100 packets. It also makes an admitted subscription a newcomer |
| Drop the connections without closing them, and fail over | Chosen: no packet missed. The ticket is invalid for the new serial, so the edge asks the claim ledger, which knows the subscription by its holder |

A certificate that would end a running feed is rejected before anything changes. The signals that request nothing are ignored, since a log rotation's SIGUSR1 should not end a broadcast.

**Test.** `tests/e2e/test_client_signals.py`.
