# The order of configurations

**Problem.** A publisher hears several archives, and a joined edge several gateways. A node that has missed a reload
differs from the others, and nothing said which of two configurations was the later one.

| Option | Verdict |
|---|---|
| The majority decides | Tried. With one archive down, a single stale list was the majority, and nothing was saved |
| The node whose configuration changed last | Tried for edges. A restart hides the change, and a new edge has seen none |
| A counter in `network.toml` | Operators edit the file by hand, and would forget it |
| The issue times of the nodes' certificates | They order additions, but neither removals nor feeds |
| Each archive stores the names that it has ever listed | A new stored format, and a new archive knows no earlier name |
| The file's modification time (chosen) | The guide's `tar` keeps it, so all times are of the operator's clock. After a plain copy it is the time of the copy |

Only a later file that omits an archive is a vote for its removal. An edge takes no configuration from a gateway while
it has, or can fetch, the later one of another. An unknown or equal time excludes nobody.

**Limit.** An outdated file that gets a new modification time, and is then loaded, counts as the latest. A restored
file with its old time loses against a node that keeps the newer one.
