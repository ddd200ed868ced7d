# Three faults of a site's reload

**Found by** a model-run tester. A file with only a comment removed every output. A failed recording on a lost disk made
every change fail. `output_removed` followed the `output_added` of the same name.

**Cause.** A missing key was an empty list. Reopening a failed output was part of the all-or-nothing change. The closing
thread wrote the event.

**Fix.** The key `outputs` is required while the site has outputs. A failed output that cannot be reopened stays failed.
The reload writes the event itself, after the close or after 2 s.

**Test.** `test_a_file_without_outputs_is_rejected_and_a_removal_is_reported_first`,
`test_a_failed_output_that_cannot_be_reopened_blocks_no_other_change`.

**Cost.** A new URL for a name starts up to 0.2 s later, or 2 s after a file on a slow disk.
