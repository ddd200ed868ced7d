# CI on eight cores

**Problem.** `.ci/run` took 1,836 s on 32 cores, and now has 8 and a limit of 90 minutes.

The sanitizer builds and clang-tidy use unity builds. The time table follows with the first full run.
