# Invalid deletion orders cost an archive unlimited signature checks

**Found by** the [security review](../security-review.md).

**How it showed.** By reading: any client could make the archive's only bulk thread verify a signature for each small message.

**Cause.** Nothing remembered that a connection had sent an invalid order.

**Fix.** After the first one, the connection's orders are refused unchecked. Another check takes a new handshake, and those are limited.

**Test.** `InvalidOrders.AfterTheFirstOneNoSignatureOfThatConnectionIsChecked`.

**Cost.** None.
