# VLC could not use a granted URL

**Found by** a model-run tester.

**Symptom.** It was refused with `#` and with `%23`.

**Cause.** VLC ends a URL at `#`, and does not decode `%23`.

**Fix.** The edge decodes the punctuation of a stream ID that starts with `%23`.

**Test.** `SrtStreamId.ThePunctuationMayBePercentEncoded`.

**Cost.** None.
