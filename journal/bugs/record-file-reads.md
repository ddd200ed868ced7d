# Reading record files aborted or blocked an archive

**Found by** the independent records test (model-run). One EIO aborted the archive at every start. A month's report took 4.6 GB in each archive, and
blocked `/metrics` for over 45 s.

**Cause.** Files were read whole through a stream iterator that throws, into two ledgers, on the admin server's only thread.

**Fix.** `RecordReader` reads 1 MiB at a time, skips unreadable pages and keeps the error. `/records` is streamed, each admin connection has a thread,
and `/report` refuses more than 250,000 records. An archive with a read error does not count as a complete source. A file that cannot be written no
longer holds up the others.

**Test.** `tests/e2e/test_record_files.py`, and the last three tests of `RecordFilesTest`.

**Cost.** `/report` on an archive is limited to 250,000 records; `feedrelay report` is not.
