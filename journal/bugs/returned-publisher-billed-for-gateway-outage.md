# The venue was billed for a gateway outage in which its publisher had returned

**Found by** a model-run tester.

**How it showed.** A publisher was down for 5 s, and the venue was billed 23.5 s.

**Cause.** A restarted gateway continued the open `publisher_lost` event up to its own first review.

**Fix.** If no gateway of the region was listening, a feed's failure that has ended lasts only until the previous leader's last activity. One that still holds covers the outage as before.

**Test.** `ALostPublisherThatReturnsDuringAGatewayOutageDoesNotExplainThat`.

**Cost.** None.
