# Retention

An operator needs recordings to expire, but only the authority may delete, and a wrong clock had once erased a live match.

| Option | Why not, or why |
|---|---|
| A period in `network.toml`, applied by each archive | Whoever can edit that file on two hosts erases everything |
| A signed period, applied by each archive | Each archive's wall clock alone then decides, unattended |
| **A command that signs ordinary deletions** | Reuses the proof that each packet is in the range. It needs a timer on the authority's host |

That host's clock sets the limit, so archives report theirs, and the command stops if it is ahead of any of them. Each run adds
one order per feed to the manifest, which is never compacted: run it daily, not every minute.
