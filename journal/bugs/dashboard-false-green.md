# The dashboard looked current or healthy when it was not

**Found by** the independent dashboard test (model-run). A full region was green between a refusal and its retry, and a cut-off gateway showed old
figures undimmed.

**Cause.** Only the queue's length counted, and only a failed request dimmed the page.

**Fix.** A region is at risk for 15 s after a refusal for capacity. The state `unknown` dims the figures. The feed filter also matches the labels of
the cards.

**Test.** `ARegionThatHasJustRefusedSubscriptionsIsAtRisk`, `test_dims_the_figures_of_a_gateway_without_current_records`,
`test_the_filter_finds_what_a_feed_card_shows`.

**Cost.** None.
