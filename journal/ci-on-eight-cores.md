# CI on eight cores

**Problem.** `.ci/run` took 1,836 s on 32 cores. It now has 8 cores, no cache, and a limit of 90 minutes. Unchanged, it
would have taken an estimated 115: about 45 to compile and lint, and about 30 for the end-to-end tests on two workers.

## Where the time goes

No cold run on an idle host has been timed. Other work shared the host during most of these measurements, which also
raised their CPU times.

| Step | Core-seconds | Seconds on 8 cores | Basis |
|---|---|---|---|
| Release build | About 5,000 | 600 | Estimated from 547 of its steps |
| ASan build | 4,200 | 480 | CPU time measured |
| TSan build | About 1,700 | 210 | Estimated |
| Linters | 1,300 | 170 | CPU time measured |
| ASan tests | About 5,000 | 640 | Measured. The 16 shards of `RegressionTest` are the longest, up to 159 s |
| TSan tests | About 1,500 | 200 | 531 s with three jobs |
| End-to-end tests under sanitizers | | 140 | Twice their time with two workers each |
| Release tests | | About 500 | Estimated from their share of the run on 32 cores |
| Other end-to-end tests | Over 860 | 632 | Measured with eight workers. The last 170 s leave most workers idle |

The sum is about an hour, of which a warm ccache saves 21 minutes. All but the end-to-end tests keep every core busy.

## Options

| Option | Result |
|---|---|
| Eight end-to-end workers in place of two | A worker uses 0.23 cores on average. Beside a load of 20 to 30, none of 640 tests failed, and 6 were skipped for stalls. Beside a load of 100, 3 of 163 failed. On an otherwise idle host, `test_shared_sites_receive_each_feed_once_for_all_their_outputs[24]` failed: the host stalled for 129 ms, and the site suspended subscriptions for lack of CPU time. The other workers are the probable cause |
| Four end-to-end workers, one per two cores (chosen) | The test is unchanged. It adds an estimated 10 minutes to the table's sum |
| Idle-priority work beside the end-to-end tests | Not tried: nodes read `/proc/stat`, and would take the host for full |
| ccache for the installation from source (chosen) | The whole test takes 145 s, and no longer compiles for about 2,000 core-seconds. The guide now builds in `build/release`, because relative paths are in the cache's keys |
| Unity builds for clang-tidy and the sanitizers (chosen) | 236 translation units in place of 933. The ASan build gains only about a fifth, because instrumentation and code generation dominate. They found [five double definitions](bugs/one-name-for-two-definitions.md) |
| clang-tidy 22 with the same 78 checks (chosen) | It skips the system headers: 8 s in place of 19 to 27 s for one unit. With unity builds, 1,300 core-seconds in place of about 5,300. It had 26 further findings, takes six private members for public, and flags copy-and-swap and iterator parameters, which `AllowedTypes` exempts |
| A precompiled header for clang | 20% less to compile in a sample of eight files, and 80% more for clang-tidy 14, which then walks the whole header |
| Unity builds of the release tests | Not tried. Only the release build still shows a missing `#include` |
| Seed searches that start at a known seed | Not tried. Most changes of the product redraw the failing seeds |

A wrong guess: a first unity sample took 13 s in clang-tidy 14 for 22 files, but had stopped early at a redefinition.

No test needed more than 8 cores, so none left CI.

**What remains.** The regression scenarios under ASan, and the tail of the end-to-end tests, whose scheduler in
pytest-xdist 3.1 hands out tests in large batches.
