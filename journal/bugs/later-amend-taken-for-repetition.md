# A later amend was taken for a repetition, and exited with 0

**Found by** a model-run tester, as a regression of [repeatable commands](repeated-amend-applied-twice.md).

**How it showed.** `amend --add-window --not-before now --expires now+2h` had reached no node. The same words after that
window added nothing, and printed "every node has confirmed".

**Cause.** The two runs were compared by the text of their times, which named different windows.

**Fix.** An added window is compared by its times. Where applying the options again would remove something twice or
select another window, the stored amendment is still only sent. But if its times are relative, or its window numbers are
over an hour old, the command says that it changed nothing and exits with 2.

**Test.** `test_a_repeated_amend_with_relative_times_applies_them_or_fails`.

**Cost.** A prompt repetition of such an `--add-window` adds a second, overlapping window, as in 0.3.0. Within the hour,
nothing tells a second `--remove-window 1` from a repetition, so it only warns.
