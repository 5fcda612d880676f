# K56, K59: Scenarios that failed now and then

**Found by** earlier runs of `scenarios/faults` on 0.2.0. The suite had not been run since about 250 fixes. It was run with TLS and unchanged files, on six cores of a host
whose other cores were busy. Files that ask for more than six cores got six.

**Result.** 61 of 62 passed, in 56 minutes. `small_units_fast_ramp.json` had a start wait of 0.27 s against 0.25 s, while the hypervisor withheld 2.5 to 11 cores in every second; its later run had 0.15 s.

| Earlier failure | Now |
|---|---|
| `dead_and_throttled_node.json`, `dead_and_deeply_throttled_node.json` | The last stall began at 38.1 and 38.9 s against 40, and at 38.97, 38.06, 36.95 and 37.15 s against 39. See [K26](delivery-stalls-begin-late-after-double-fault.md) |
| `cpu_shortfall.json` | Not run on real processes, as it needs 13 cores. Two simulated runs stalled 699 and 619 against 1,000 |
| `flash_crowd.json`, `every_node_rebuilt.json` | 995 and 540 viewers against 950 and 400. The crowd's late loss of viewers was not examined |
| `throttle_after_reconnect.json`, `throttle_during_hold_down.json` | 646 to 668 viewers against 450. They had failed while the host lost a third of its cores; see [K35](delivery-cpu-calibration-is-taken-once.md) |
| `control_plane_limits.json` | See [the silent connection](shortfall-resume-waits-on-silent-connection.md) |
| The others of K59 | Passed every run below. No cause was found, since none failed |

## Every run of the suite

A cell has the least slack, or the stalled viewers where the file allows stalls. The columns are these builds, and the last three have the [narrower excuses](shortfall-checker-excuses.md):

1. Before the fixes for [K29](delivery-short-throttle-stalls-small-units.md) and [K28](shortfall-resume-burst-stalls-viewers.md).
2. With them.
3. A limit counts as confirmed only without a burst at the link's rate.
4. It bounds the capacity share only while work is waiting, and a full group [waits after a double fault](shortfall-admissions-follow-double-fault.md).

The runs that led to those fixes are in their own files. `ci/small_slow_node.json` passed six runs without TLS, between builds 3 and 4.

| Scenario | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `catch_up_at_capacity` |  |  |  | 1.5 s |
| `congested_viewers` | 1.5 s | 1.2 s | 1.5 s | 1.4 s |
| `congested_viewers_and_partition` | 1.3 s | 1.4 s |  |  |
| `control_plane_limits` | 3.6 s | 3.6 s |  |  |
| `corrupt_node_at_capacity` | 2.4 s | 2.0 s |  |  |
| `corruption` | 3.8 s |  |  |  |
| `crowd_resumes_in_phase` | 1.3 s |  | 1.4 s |  |
| `crowd_seeks_away` | 3.2 s |  |  |  |
| `dead_and_deeply_throttled_node` | 201 stalled | 186 stalled | 164 stalled | 194 stalled |
| `dead_and_throttled_node` | 135 stalled | 117 stalled |  |  |
| `dead_node_and_viewer_partition` | 46 stalled | 39 stalled |  |  |
| `double_failure` | 78 stalled | 60 stalled |  |  |
| `double_failure_at_capacity` | 303 stalled |  | 273 stalled | 290 stalled |
| `every_node_rebuilt` | 1.8 s |  |  |  |
| `everyone_seeks_at_capacity` | 1.4 s |  |  |  |
| `fixed_collector` | 3.0 s |  |  |  |
| `flash_crowd` | 2.0 s |  | 1.4 s |  |
| `full_restart` | 110 stalled | 111 stalled |  |  |
| `group_wide_deep_throttle` | 245 stalled | 237 stalled |  |  |
| `group_wide_throttle` | 2 stalled |  |  |  |
| `headend_faults` | 3.6 s |  |  |  |
| `ingest_under_faults` | 3.7 s |  |  |  |
| `intermittent_congestion_and_partition` | 1.7 s | 1.5 s | 1.8 s |  |
| `link_shortfall` |  |  | 125 stalled |  |
| `metadata_faults` | 3.5 s |  |  |  |
| `mild_throttle_with_slow_downlinks` | 0.4 s |  | 1.1 s |  |
| `mirrors_through_rebuild` | 1.6 s |  |  |  |
| `one_way_partitions` | 2.9 s |  |  |  |
| `overload_group_size_10` | 1.7 s |  |  |  |
| `overload_group_size_11` | 1.0 s |  |  |  |
| `overload_group_size_12` | 1.5 s |  |  |  |
| `overload_group_size_3` | 2.8 s |  |  |  |
| `overload_group_size_4` | 2.8 s |  |  |  |
| `overload_group_size_5` | 2.7 s |  |  |  |
| `overload_group_size_6` | 2.7 s |  |  |  |
| `overload_group_size_7` | 2.4 s |  |  |  |
| `overload_group_size_8` | 1.5 s |  |  |  |
| `overload_group_size_9` | 1.4 s |  |  |  |
| `partial_partitions` | 2.9 s |  |  |  |
| `partitioned_and_throttled_node` | 48 stalled | 87 stalled |  |  |
| `persistent_slow_disk` | 1.3 s |  |  |  |
| `restarts` | 2.7 s | 2.9 s |  |  |
| `resume_burst_on_one_core` |  |  |  | 2.4 s |
| `resumes_during_outages` | 1.2 s | 1.3 s |  |  |
| `rolling_faults_at_capacity` | 1.6 s |  |  |  |
| `rotating_collector` | 3.1 s |  |  |  |
| `seek_loops` | 3.7 s |  |  |  |
| `short_link_shortfall` |  |  | 0.6 s | **Failed:** 343 stalled |
| `short_sessions_at_capacity` | 2.4 s |  |  |  |
| `shortfall_films` |  |  | 166 stalled | 150 stalled |
| `shortfall_with_arrivals` |  |  | 117 stalled | 131 stalled |
| `slow_disk` | 2.1 s |  |  |  |
| `slow_disk_during_seeks` | 2.3 s |  |  |  |
| `slow_downlinks_in_group_of_twelve` | 1.7 s |  |  |  |
| `slow_link` | 0.9 s | 1.5 s |  | 1.1 s |
| `slow_node_replaced` | 2.0 s | 2.0 s |  |  |
| `slow_viewers_in_phase` | 2.9 s |  |  |  |
| `small_soak_base` | 3.6 s |  |  |  |
| `small_units_at_capacity` | 1.2 s |  |  |  |
| `small_units_fast_ramp` | **Failed:** 3.2 s |  | 3.2 s |  |
| `small_units_with_full_chain` | 2.6 s |  |  |  |
| `spare_loss` | 3.6 s |  |  |  |
| `throttle_after_reconnect` | 1.3 s | 0.9 s |  |  |
| `throttle_during_hold_down` | 1.5 s | 1.4 s |  |  |
| `throttled_and_dead_node` | 85 stalled | 58 stalled |  |  |
| `unreadable_node` | 2.7 s |  |  |  |
| `variable_bitrate_with_slow_downlinks` | 1.0 s |  |  |  |
| `viewer_partition_with_little_memory` | 2.6 s |  |  |  |

The final build, in which no node lags while most links are slow, passed one run each of `dead_and_throttled_node` (last stall at 38.4 s), `full_restart`, `dead_node_and_viewer_partition`,
`overload_group_size_7`, `rolling_faults_at_capacity`, `slow_link`, `throttle_during_hold_down`, `downlink_6_mbit` and `downlink_8_mbit`, and five of `short_link_shortfall`.

## On an idle host

One run of the whole suite with TLS, on c150540 and 32 idle cores, passed 65 of 65 files in 12 minutes. The last stall began at 38.1 s in `dead_and_throttled_node` (bound 40),
36.8 s in `dead_and_deeply_throttled_node` (39) and 38.8 s in `partitioned_and_throttled_node` (40).

On baf9b94, also idle and with TLS, the suite passed 65 of 65 again. So did one run each of `short_link_shortfall`, `shortfall_films`, `shortfall_with_arrivals`, `link_shortfall`,
`cpu_shortfall`, `stalls_outlast_shortfall`, both downlink files, `premiere`, `premiere_then_kill` and `premiere_with_skip`.

**Cost.** None: this file only records runs.

## 0.4

All 72 files ran with TLS at `34dde5d2`, each on cores of its own, while builds and the history recorder used the rest of the host. **68 passed.**

| File | Failure |
|---|---|
| `small_units_fast_ramp` | Starts took 1.06 s against 0.25 s. It is [a regression](starts-slower-on-full-links.md) |
| `slow_viewers_in_phase` | The load program [crashed after the run's end](load-downlink-freed-before-renewal.md), which is fixed |
| `power_loss_during_ingest` | 292 unexcused stalls, 524 buffer overruns, and 335 revocations against 400. The viewers' own timers were up to 0.99 s late. No title, position or revocation was lost |
| `dead_and_slow_node` | One library viewer got a unit 3 ms late, beside a dead and a throttled node of 10+2. Its timers were up to 0.10 s late |
