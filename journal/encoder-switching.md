# Switching between a main and a backup encoder

A feed went black when its one encoder failed. The promise is that a failure costs no more than the rest of one keyframe
interval, so the time to detect it must cost no picture.

| Option | Verdict |
|---|---|
| Switch at the backup's next keyframe after the timeout | Costs the timeout plus up to a whole interval |
| Go back to the backup's keyframe before the failure | Timestamps never decrease, so up to an interval of video would leave as one burst, and repeat |
| The backup's first keyframe after the last content, from a buffer, with its arrival time | Chosen. The timeout comes out of the repair budget |

**Stuffing must be held.** An encoder that has lost its signal often goes on with null packets and tables. Published at
once, they would move the feed's timestamps past the backup's keyframe. So what follows the last content waits while
another input is healthy. In a running constant-rate stream that is at most a frame.

**A lost input stays off the air until a keyframe, even its own.** If it went on in the middle of an interval after a short
outage, its next keyframe could be later than the backup's.

**Damage.** Checking single packets is not enough: random bytes behind a sync byte pass with a probability of about 0.43, and
all seven of a datagram with 0.003, which is several datagrams a second at 30 Mbit/s. Content therefore counts only after 32 intact
packets in a row. A stream with a tenth of its packets damaged still counts as healthy.

**Video alone** was rejected as the test for content: a slate of one frame a second would be lost and restored all the time.

**Timeout.** A fifth of the delay is what a healthy path may be interrupted for, and is never below the keyframe marker's
hold, so both inputs' keyframes are decided when it ends. After a stall of the process the clock alone would declare both
inputs lost, so an input gets 10 ms more to deliver its queue.

**The operator's command** is a signal. The admin server is read-only and unauthenticated, and should stay so.

In virtual time, with six kinds of failure at three phases and delays of 400 and 2,500 ms, all 36 cases continue at exactly
the backup's first keyframe after the last content.
