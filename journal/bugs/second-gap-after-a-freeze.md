# A frozen subscriber's gap events did not match its report

**Open.** `test_a_frozen_subscriber_is_never_fine_and_is_found_by_keyboard` failed in one of two CI runs.

**Symptom.** After SIGCONT, the subscriber reported packets 670 to 1,938 as gaps, released 1,939 and 1,940, and missed 1,941 to 2,013 in the next 0.3 s. The test adds the report's first gap and its short `host` gaps, and that sum never equalled the events' 1,342 packets.

**Cause.** Not traced. The two packets probably split the report's gap, and the second part then has another cause than `host`, which would be a wrong bill. The test is unchanged.

**Another failure of that run** was a race in `test_an_output_whose_receiver_leaves_is_an_outage`. It read the site's `/health`, a periodic sample, once, just after the gateway had shown the outage. It now waits for up to 1 s.
