# The dashboard was too wide for a phone, and paging skipped nodes

**Found by** a model-run tester.

**A feed name of 43 characters** made the page 477 pixels wide on a screen of 360. The expected-failure test blamed the headline, and wrapping that changed nothing. The cause was the verdict's badge, which now wraps. Test: `test_a_long_feed_name_fits_a_phone`.

**Paging skipped nodes,** because every refresh sorted them by load. Later pages now keep the order that the first page had. The cost is that a node which fails meanwhile moves up only on the first page. Test: `test_a_change_of_load_moves_no_node_between_pages`.

**Still open.** Scrolling on large screens, and the own region's "out of contact" for 1 s after a partition.
