# The TOML parser

**Problem.** Every node parses the whole `network.toml` at start and at each reload. With 1,000 nodes on one machine, that
is 1,000 parses of a 1,000-node file.

**Options.** A file of 1,000 `[[nodes]]` tables with seven keys each, `g++ -O2`, three parses each, AMD EPYC.

| Library (Debian 12) | One parse | Compiling one file that uses it |
|---|---|---|
| toml11 3.7.1 | 119 to 122 ms | 12.1 s |
| toml++ 3.3.0, as a shared library | 10.3 to 11.5 ms | 1.3 s |

**Choice.** toml++, behind `admin/toml_reader.h`. The reader notes each key that is looked up, so unknown keys are found
without a second list of valid ones. Its getters record the first error instead of returning it, which keeps a schema to
one line per key. The cost is Ubuntu 22.04, which has no toml++ package.

Nodes are found by linear search: lookups happen at set-up and per connection, never per packet, and a plain vector keeps
`NetworkConfig` a value that the lab and tests can fill in directly.
