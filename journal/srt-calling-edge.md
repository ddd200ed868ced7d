# Which edge calls an SRT listener

## Problem

A listener needs exactly one calling edge, which can deliver. Many listeners, such as ffmpeg, accept one connection in their life, so a needless disconnection costs the match.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Edges with different grants | Only the newest grant's edges call: a renewal would disconnect on air. Only the oldest's: a grant for replaced keys would block its successor | All take part in one election. They share no secret, so they query each other, and a nonce authenticates the reply |
| When to admit | Before the call: an absent listener would hold capacity. After it: each refusal closes a connection | Between the induction and the conclusion. A call that is then rejected reports nothing |
| The listener's latency is known only after that | The largest lead for all listeners: each would start a whole delay later. A second subscription: it can be refused | The subscriber holds its admission, and starts its delivery at the answer |
| An edge without gateways | Always disconnecting: a restart of a region's only gateway would end every decoder | Only if the other edge does not report the same. Its silence counts as health, because a cut that isolates this edge may hide it |

A wrong guess: that starting the calls one delay into the window would do. A subscription limit or a full region closed the connection in the same way.
