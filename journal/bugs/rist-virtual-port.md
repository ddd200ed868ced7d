# A RIST input ignored `virt-dst-port`

**Found by** the independent connectors test (model-run). It aired whichever stream of the tunnel came first.

**Cause.** librist passes on every stream, and leaves the comparison to its caller.

**Fix.** The input discards and counts blocks with another port. It ignores the lowest bit, because librist retransmits to
the even port. Streams that share a flow share its sequence numbers, so losses are counted before the filter.

**Test.** `RistTest.AnInputTakesOnlyTheStreamOfItsVirtualPort`.

**Cost.** An input whose option differs from its encoder's port now airs nothing.
