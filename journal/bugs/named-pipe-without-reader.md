# A named pipe without a reader kept clients from starting, and `replay` died of SIGTERM

**Found by** the independent clients test (model-run).

**Cause.** `--events` and the output of `replay` were opened with a blocking `open` on the main thread. `replay` had no signal
handler yet.

**Fix.** The writer's thread opens the pipe when a reader arrives, and the bytes wait in its queue. `replay` queues signals for
its session before it opens any output.

**Test.** `test_events_wait_for_the_first_reader_of_a_named_pipe`,
`test_a_signal_interrupts_a_replay_to_a_named_pipe_without_a_reader`, `test_a_replay_waits_for_the_reader_of_a_named_pipe`.

**Cost.** At exit, a client waits 3 s for the reader.
