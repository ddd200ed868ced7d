# A suspension of `subscribe` closed its named pipe

**Found by** the independent connectors test (model-run). The reader saw the end of the file after about 1,000 stops of 25
ms.

**Cause.** `WriteDeadline` had replaced the descriptor with an `O_PATH` one when SIGCONT restarted the watcher's `poll`,
which took POLLNVAL for the reader's exit.

**Fix.** The watcher polls a duplicate.

**Test.** `PipeOutput.KeepsItsReaderWhileItsDescriptorIsRevoked`.

**Cost.** One descriptor.
