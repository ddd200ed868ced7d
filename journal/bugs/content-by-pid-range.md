# Tables counted as content, and video on a low PID did not

**Found by** the independent venue test (model-run). A dead main encoder that still sent SCTE-35 stayed on the air. A standby never took over
a stream with its video on PID 0x11.

**Cause.** Content was every PID from 0x20 to 0x1ffa except the PMT's.

**Fix.** The PMT decides. Every listed stream is content unless its type or descriptor names sections, subtitles or metadata, so an unknown codec
counts. In a feed that has only data streams, those count. The PID range applies only while a PMT is missing.

**Test.** `InputContent`.

**Cost.** None.
