# A process aborted when it could not create a thread

**Found by** a tester of the clients (model-run): a site at its `RLIMIT_NPROC` aborted when a reload removed an output. A review of
all `std::thread` and `std::async` found the rest. The worst was that every relay at its limit aborted at a revocation.

**Cause.** Both throw `std::system_error`, which only the start of a command, of a feed and of an output caught.

**Fix.**

| Thread | If it cannot be created |
|---|---|
| The end of a feed | None is needed: the feed's first thread waits while the pool runs its loop |
| The pool's first thread | The feed stays on its own thread |
| Closing an output, a request of `report` | `start_async_call` makes the call on the calling thread |
| Storing revocations | The calling thread makes one attempt |
| A name lookup | It is repeated after 1 s |
| Watching a named pipe's reader | The next write notices that the reader has left |
| A watchdog | A warning, and its thread runs without one |
| Saving an abandoned spool | The next scan tries again |

`std::launch::async | std::launch::deferred` is no fix: libstdc++ 12 has moved the arguments before it falls back.

**Test.** `test_thread_limit.py`.

**Cost.** One sleeping thread per feed. At the limit, a relay's worker waits for an fsync, and a reload for an output's latency. A RIST worker still aborts,
which restarts only that process.
