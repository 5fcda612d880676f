# Changed tests of 0.4

A model-run reviewer who had not written the changes read every change to an existing test or scenario from `103be12` to `e7873ba`:
`git diff 103be12 e7873ba --diff-filter=MDR -- tests scenarios '*_test.cc' '*_test.py'`. The verdicts come from reading; only the repaired test and that of pacing were run.
No scenario file changed, and no test gained a skip or a longer timeout. Changes that only follow a renamed type, field or address, or add cases, are not listed.

| Test | Change | Verdict |
|---|---|---|
| `AlignedCrowdTest.ViewersThatRequestNoDelay*` | Deleted with their option | **Weaker, repaired.** Only one of them required that a crowd's seek excludes no slot. `ViewersThatSeekIntoALowBitrateSceneTogetherDoNotStall` now does |
| `StreamServiceTest.ASecondaryCopyOfAGroupThatLeftWithoutACommandIsNoPosition` | No longer an expected failure, but the handed-over record now has a report | **Weaker on purpose.** A split stream that 0.2.0 handed over without a report had to resume, and now gets 404. The two records [cannot be told apart](bugs/streams-unmarked-pointer-is-position.md), and an error was chosen over a position that may be wrong. The error names the stored position, and a stream in one group must still resume |
| Tests of `max_streams` and of the positions list in `account_directory_test.cc`, `stream_service_test.cc`, `test_accounts.py`, four reproductions and the history recorder | A viewer uses each grant before it is expected to count | As strict for the new rule. The expected streams are unchanged, and new tests require that an unused grant revokes nobody |
| `ExcessStreamsTest.ExpectedFailure*` | Replaced by `OverlappingChecksRevokeOneStreamIfADownloadFinishesBetweenThem` | Stricter: two head-ends instead of one function. Its pauses were later narrowed from 0-60 ms to 38-50 ms, so it depends on the duration of a search, and would pass unnoticed if that changed |
| `ATakeoverForOtherReplicasKeepsItsReservation*`, `PausedHeadendTest.DoesNotAnswerFromSuchASnapshot*` | No longer expected failures | Stricter |
| `known/takeover_lacks_audio_of_unavailable_group.py` | Replaced by `test_another_gateway_serves_all_but_the_low_video` | Stricter: it compares the bytes of six files |
| `histories/slow/playlist_retry_loses_reservation.py` | Deleted | It ran only by hand. `ATakeoverForOtherReplicasKeepsItsReservation*` covers its cause; no test repeats its race on real processes |
| `DurableHintTest.ExpectedFailure*` | Two are renamed after volume snapshots | Same bodies; restores by copying files have new tests that must pass |
| `RenditionTest.ExpectedFailureStartsNoSegment*` | Now requires that segment, at its keyframe's time | As strict: the fault was the listed time. The test supplies that time itself, so `test_segment_times.py` checks it on a real film |
| Expected error codes | `kStaleTicket` and `kSupersededRequest` replace `kFailedPrecondition` | Stricter |
| `slot_recovery_test.cc`, `test_rebuild.py`, `lost_piece_reserves_spare_forever.py` | Expect `damaged` where they expected `full` | Stricter, with the same timeouts |
| `disk_simulation.cc`, `wait_for_redundancy` and three scripts in `rebuild` and `storage` | Accept `full` or `damaged` | As strict: `full` used to include both |
| `test_damaged_media.py`, `test_joined_clips.py` | Ignore the new warning about codecs that no browser plays | As strict for every earlier warning |
| `test_comment_of_a_program_configuration_is_no_change` | Expects one warning instead of none | As strict: it names that warning and allows no other |
| Tests of look-ahead in four files, `ReplacesADefaultPasswordThatTheKeyFileNoLongerLists` | Deleted with their code | Nothing remains for them to check. The properties of the assembler still cover prefix XOR |
| `PathPacingTest.TightDownlinksWithShortQueuesCostFewRetransmissions` | Changed after it failed: the mean of eight seeds below 1.16, instead of one seed below 1.18 | As strict. The mean was 1.148, and 1.64 with pacing disabled; no seed may stall. One run may now exceed 1.18, as a few in a hundred always did |
| `test_quality_changes_lose_no_frames` | Forces hls.js to switch upwards | As strict: its checks of the frames are unchanged |
| `test_outage_of_all_gateways_allows_the_positions_since_its_start` | Only an outage that blocks reports excuses an old position | Stricter |
| `scenario_file_test.py` | `max_streams` without `accounts` is no longer an error | Another requirement: the runner now accepts that input, which a new case checks |
| `codec_string_test.cc` | Moved to `eac3_extension_test.cc` | Same four cases |
| `fault_ledger_test.py` | Rewritten for the new ledger | Same cases, and more |
| `protocol_version_test.cc`, `test_gateway.py` | Version 3 is refused; a URL needs a title | As strict |
| The history recorder | `title "..." not found` counts as 404, and an aborted request needs no answer | As strict: only the new clients abort |

The reviewer wrote these changes, so they have had no second reader:

| Test | Change |
|---|---|
| `test_stalls_end_within_4_s_after_a_shortfall` | 4 s instead of 6 s, and all of its scenario's bounds |
| `test_group_that_one_title_fills_*` | Mirror levels 0, 1 and 6, and every second grant is revoked, [as at first](bugs/shortfall-full-group-test-was-weakened.md) |
| `record/repeated_key_ends_pause.py` | Replaced by `RepeatedKeyTest`, which allows 3 s in the simulator |

## Second review

Another model-run reviewer, who had written none of them, read those three changes, and every change to an existing test from `6f0eb4d` to `957d6ce`.
It ran the first two tests once, and they passed; the other verdicts come from reading. Added cases and renamed arguments are not listed.

| Test | Verdict |
|---|---|
| `test_stalls_end_within_4_s_after_a_shortfall` | Stricter. The last stall ended at 78.94 s, against a bound of 79 s, so an unrelated change of the simulated order can fail it |
| `test_group_that_one_title_fills_*` | Stricter: a partial mirror level, the original order of revocations, and a final check of the level, with the same bounds and timeouts. The crowd that it dropped only caused the layers, which a preparation now builds |
| `RepeatedKeyTest` | Stricter in its bounds: 3 s instead of 20 s, exact unit counts, and no stall. It has both cases of the script, but no real processes. Its full group requires a refusal without checking the error code |
| `test_only_abandoned_sessions_stay_active` | Same assertions, but a reconnect that never happens makes each player learn its stream id. So it does not cover a default player that starts at the signed URL. `test_default_player_opens_the_signed_url_*` requires that player's `stopped` report to succeed, but no test looks up its stream's state after a stop or an abandonment |
| `test_head_request_states_no_wrong_length` | Stricter: no longer an expected failure |
| `test_encrypted_fragments_are_divided_without_a_key` | Stricter: the DASH cases are unchanged, and HLS is added |
| `test_outage_of_all_gateways_allows_the_positions_since_its_start` | As strict: the same allowed units. A new test requires that the other kind of outage excuses nothing |
| `scenario_file_test.py` | The deleted case follows the new requirement, and a new case checks that the input is accepted |
| `WorkloadTest.NoAccountHasMoreViewersThanItsLimit` | As strict for stopped streams; `test_unstopped_stream_displaces_no_viewer_of_its_account` covers the new argument |
| `test_tickets.py`, `test_restored_disks.py` | As strict: their helpers moved unchanged to `tests/support` |
| `gateway_without_certificate_keeps_old_authority.py` | As strict: only its setup changed, which omits a metrics listener that would need a certificate |

## Tests that tracks and direct delivery outdated

| Test | Change |
|---|---|
| The three `*_lost_rendition` cases | A rebalance no longer splits a title, so an abandoned group now takes a rendition that `tracks add` gave only to it. The assertions are the same, and the count must now be 1 |
| `small_http_players.json` | `gateway_byte_share` of at least 0.5 became 0.2 to 0.45, because `http_tuned` fetches from the nodes |
| `test_partition_of_a_node_from_viewers_also_cuts_off_the_gateways` | It uses `http_default`, for the same reason |
| `test_no_freeze_or_skip_through_faults` | Seven of twelve cases failed at a load average of 190, with frames frozen for 0.2 to 1.3 s or a start of 5.4 s. They are unchanged, and run in a step of their own |

## Third review

Another model-run reviewer read the changes to existing tests of accounts, library viewers and dual parity from `3c68fcb` to `9594248`, and the pytest changes of the other features from `7f6d805` to `9594248`.
It did not read `test_tracks.py`, the deleted `test_split_titles.py`, or the C++ tests of placement and of the gateway. It ran only the repaired test. No scenario's bound changed, and `tools/checker` is unchanged.

| Test | Change | Verdict |
|---|---|---|
| `test_continues_after_an_outage` | Accepts a start at 0, because the loader may continue by itself | **Weaker, repaired.** A page that restarted its engine at 0 passed. Now only an engine that did not restart may have started at 0 |
| The history recorder | An entry with `is_stale` is exempt from the checks of position and ranking | **Weaker than the design needs.** Any position passed for such an entry, and for accounts with a limit no fault was required. Not repaired in this review |
| `AccountTest.OverlappingChecks*` | Pauses of 198-222 ms instead of 38-50 ms | Same assertion. It still depends on the time of a check, and nothing shows that a pause falls inside one |
| `AccountTest.ANewGroupAnswersOnlyAfter*`, `AHeadendThatLacksAGroup*` | Deleted with the import mark and the list of groups | `ShardTest` keeps their visible results: a revocation survives a move to new groups, and an outdated head-end neither lists nor acknowledges |
| `WrongClockTest`, `ACatchUpCopiesTheOldPositions*`, `ASearchOfManyFiles*` | Setup for shards | As strict: the same assertions and bounds |
| `stream_transition_test.cc` | `kRegister` replaces `kRejectIfRevoked`, which readmissions and replacements lose; five cases of secondary groups are gone | Follows the mechanism. The table is still exact, and `NoAdmissionEscapesAConcurrentRevocation` is unchanged |
| The mutation "stream ids derived from the current replica" | Deleted with `home_group` | Two mutations of the shards replace it |
| `SplitTitleTest`, now `LadderTest`, and `AStartKeepsALowerRenditionThatMoves*` | One group; the second is deleted | A stream no longer spans groups. Two new cases cover a split title |
| `PlaybackChecker` | Expects the joined tracks, and lets a new fault end the hold-down of two slots | As strict for one parity |
| Tests of the failover policy, the assembler, session budgets and crowd detection | Slot masks, two parities, one rendition for each session; the detector is deleted | As strict or stricter |
| The simulator | Draws two parities and double faults, and finally kills a holder for each parity | Stricter. Fewer seeds have large groups with one parity |
| `test_size_compares_the_layouts_*` | A ratio of 0.71 ± 0.01 instead of below 0.7 | The prefix of Q changed the price; the bound now has two sides |
| `test_cluster_converts_from_one_parity_*` | Rounds the start time | As strict: the same two units |
| A player without reports loses its reservation after a minute instead of 30 | Two tests deleted, two changed | Promise 5 says so |
| `test_all_kinds_play_seek_and_resume` | The gateways' share is 0.2-0.45 instead of 0.5-0.85 | A third of its players now fetch from the nodes |
| Exports in `test_cli.py`, `test_replicas.py` and `test_kill_at_each_step` | Compare the media, or an earlier export, instead of the source's bytes | A title with tracks is remuxed. The interleaved cases still compare bytes |
| `test_split_title_is_reunited` | The resumed playback must serve rendition 1, and only a new one must list both | Weaker on purpose: a stream keeps the renditions of its group |
| `test_playback_keeps_renditions_during_move` | No longer waits for a single copy before each drain | Same assertions, but with a further copy a drain may move nothing |

`test_repaired_title_plays_without_its_lost_dub` failed once on a copy that was tried 20 ms after the rebuild. It now rejects only attempts after the repair, which a loop would make
twice a second. That change has had no second reader.

Under TSan beside other load, `test_another_gateway_takes_over_in_a_full_cluster` found the gateway's CPU full before the group. Its links are now 8 Mbit/s instead of 20, with the same assertions.
`test_verify_repairs_data_parity_and_manifests` failed in 4 of 11 such runs, and is unchanged: a peer had reset a chain's connection, probably for a missed keepalive, and the scrub reported that first attempt. It now waits for a second.

## Fourth review

Another model-run reviewer, who had written none of them, read these changes. It ran only the experiment of the first row.

| Test | Change | Verdict |
|---|---|---|
| `KeepsTwoConnectionsFromEachViewerOfAFullGroup` | Opens its 30,000 connections at 1,000 a second instead of at once | As strict for its subject: the same connections, answers and check that none has ended, which now idle for 10 to 40 s instead of 40 s. It no longer shows that a flood is answered, and it never had a playing viewer. The new `ConnectionBurstTest` has 80; see below |
| `AFullDiskFailsTheIngestAndLeavesNoFiles` | Its first unit is twice the free space | As strict. The assertions are the same, and the premise no longer depends on the seed |
| `test_a_loader_that_reaches_no_node_becomes_a_gateway_playback` | Expects one opening and a request with `?delivery=gateway`, instead of a second opening | As strict. Both versions see only the request, and the other three assertions are unchanged. `test_a_conversion_keeps_the_tracks_*` newly checks the reservation. No test requires the query on every later request |
| `test_repaired_title_plays_without_its_lost_dub` | Plays twice, and searches only the log of the second play | As strict for the loop that it is about, which tries twice a second during a play of 4 s. Weaker otherwise: single attempts during the first play now pass |
| `test_another_gateway_takes_over_in_a_full_cluster` | Links of 8 Mbit/s instead of 20 | As strict. It still requires that the group, not the gateway, refuses before the takeover |
| The simulator's `loss_rate` | Loses single packets instead of segments of up to 45 | Right for the test's claim: the share of lost bytes is the same, and independent losses are up to 45 times as frequent. The expected failure on a long path still fails, so the model can still cause a limit. **It no longer covers losses in bursts,** for which the pacer is unchanged: it limited 1 to 5 units in 19 of 64 seeds |

**A burst of connections.** The flood that changed the first test cuts one node off from its peers. That is one faulty node, and stalls nobody. With 80 library viewers on eight links
of 10 Mbit/s, and simultaneous `HEAD` requests on new connections:

| Connections | Stalled viewers | With the leases disabled |
|---|---|---|
| 30,000 to one node | 0 | 0 |
| 300, 1,000 or 3,000 to each node | 0 | 0 |
| 10,000 to each node | 80 | 80 |

So the leases add no stall. The last flood needs every link for several seconds, and replies without media are charged to a node's schedule, but not queued in it. At 1 Gbit/s it would be a million connections
to each node, and a node accepts 200,000. The simulator has no TLS handshakes, so this says nothing about their CPU time.

## After streams began to move, and changes of tracks to wait for every copy

| Test | Change | Reason |
|---|---|---|
| `test_double_failures_are_repaired_from_another_replica` | The second copy comes from `titles prepare --replicas 2` | A playing stream used to keep a drained replica, and now moves. A second reader found it as strict, except that the source is no longer a retiring replica |
| `lose_added_rendition` | It waits until the addition is listed, not acknowledged, and asserts the damage | The other copy's group is down. My first version stopped only one of its nodes, and the second reader showed that it could then fetch the track |

## Fifth review

A model-run reviewer who had written none of them read every change of an existing test between `7364530c` and `1675f8b2`: 57 files. Additions, renamed pages and adapted signatures are omitted.

| Test | Change | Verdict |
|---|---|---|
| `MissedRevocationTest`, `test_cmcd_position_excludes_prefetched_segments`, `test_earlier_default_can_become_the_default_again` | Expected failures now pass | Stricter: the first requires `permission_denied` for every stream |
| `TwoGroupOutageTest` | Two expected failures became three passing cases, and one that also loses etcd | Stricter |
| `ASeekCountsWhileAMoveIsUnfinished` | Moved into a fixture | As strict |
| Five waits in `stream_service_test.cc`, and one in `shard_test.cc` | `AgeRecords` shifts the wall clocks and runs 12 minutes, instead of running for hours | As strict about ages. Weaker for timers: no hour of them runs. The shard test now asserts its bucket files, which a catch-up writes instead of a running node |
| `ReportsWithoutNumbersKeepTheirOrderAcrossGatewaysWithWrongClocks` | `ShiftWallClock` | Stricter: the earlier line had no effect on a running process |
| `DiskSchedulerTest`, `DataPathFixture` | `disk_iops` of 1e9 | As strict: it keeps their earlier cost model |
| `test_shows_full_disks_and_keeps_scrolling_and_selection` | No horizontal scroll position; every slot must fit the window instead | As strict for the new layout |
| `test_failed_and_repeated_clicks_keep_one_playback` | Waits for the full reservation before it takes its reference | As strict |
| `test_maintenance_runbook_covers_spares` | Runs the guide's command, which must succeed | Stricter: a word in the runbook used to suffice |
| `test_each_operation_exists_with_its_roles`, `test_padded_group_index_is_decimal` | No default for `security`; a status that cannot be empty | Stricter |
| Nine waits in setups and helpers | 30 s instead of 10 s | As strict: none of them bounds a promise |
| Edges, the load balancer and a moved cluster | Reserve their ports | As strict |
