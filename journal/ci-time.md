# The duration of CI

`.ci/run` took 24 minutes on 32 cores. The goal is 15.

| Step, in seconds | release | asan | tsan | fuzz |
|---|---|---|---|---|
| Build | 136 | 217 | 136 | 61 |
| Lint | 132 | | | |
| Unit tests and simulation, or fuzzing | 11 | 119 | 244 | 101 |
| Cluster tests | 181 to 210 | 73 | 64 | |

## Changes

The savings are estimates from that run's log.

| Finding | Change | Saving |
|---|---|---|
| `control_plane_test` took 109 s under ASan and 225 s under TSan, on one core | ctest runs each case as its own process | With the next row, about 250 s |
| `system_simulation_test` took 64 and 152 s, nearly all in one case | The case's power cuts are split over eight parameters | |
| Six fuzzers ran in turn | They run at once | 80 s |
| pytest gave each worker a run of consecutive tests, so long ones could share a worker | `--dist loadgroup` | Up to 60 s |
| The other linters ran before clang-tidy | They run beside it | About 15 s |

The next run took 14 min 49 s. Its release build came from the compiler cache, so a run with an empty cache needs about two minutes more.

## Not adopted

CPU seconds to compile two typical files with the `asan` flags, one run each:

| Variant | `rebuilder.cc` | `group_admission.cc` |
|---|---|---|
| `-O1` | 16.7 and 20.0 | 6.7 and 8.5 |
| With a precompiled header of the standard library, fmt, spdlog and protobuf | 17.1 | |
| `-Og` | 11.4 | 7.7 |
| Clang 19 | 14.4 | 5.9 |
| Parsing alone | 5.3 | 5.1 |

- A precompiled header did not help the slow file, where code generation dominates.
- `-Og` would slow the programs in real-time cluster tests.
- fmt is 79% of the code in `rebuilder.cc`'s object, because spdlog instantiates `fmt::detail::vformat_to` in each of 32 files.
  An `extern template` would save an estimated 25 s, but would name a symbol that is internal to fmt.
- Compiling the next preset during the cluster tests could hide five minutes, but CPU starvation makes those tests stall.

## Simulated hours

With peer leases, an idle simulated group sends 112 requests a second. Six tests waited for hours until records were archived, which took 93 to 796 s
each under ASan, and CI took 37 minutes. They now advance the wall clocks, by which the nodes judge a record's age, and run for 12 minutes. The first attempt changed
`wall_clock_error`, which only a new process reads; five of the six tests passed without any ageing. A partition during the wait was rejected, because the
nodes copy each other's records after it.
