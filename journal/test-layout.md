# Tests by feature, and the duration of CI

## Problem

401 reproduction scripts lay in 35 directories that were named after who had found the bug. They had their own cluster class, 16 support modules with
three `LinkPlayback` classes, and an exit status instead of assertions. Nobody could run "the gateway's tests", and CI took 30 minutes in strictly serial steps.

## Conversion

| Option | Result |
|---|---|
| Rewrite each script by hand | 780 kB of text, and every rewrite can lose a trigger without a test failing |
| Keep the scripts, and only move them | Two cluster classes and the runner stay |
| Transform the syntax trees, and name and group the tests by hand (chosen) | 400 tests in 48 files. Each condition of a script is the same expression in an `assert` |

- `--control` branches were folded away. They showed that a script passes without its trigger, which matters only while the bug exists.
- Other options became the parameter `variant`. Those that CI did not run have the marker `slow`, like the 37 scripts that ran only by hand.
- One script needed the programs of 0.2.0, and is gone. `stream_service_test.cc` has its case.
- The fixture also fails a test if a daemon crashes, which the scripts did not check.

The first run failed 14 of 369 cases, all from the conversion. Five had caught `RuntimeError` to detect a refused start, which had become an assertion.

Each script had its own namespaces. `pytest-forked` was rejected, because its child tears down the parent's session fixtures. `unshare` in a fixture would leave proxy threads, group ids and
`LD_PRELOAD` to the next test. So the 127 tests that need isolation run in a new pytest process.

## Sleeps

Of 562 calls of `time.sleep`, most are the duration of a fault or a window in which something must *not* happen, and have no condition. Thirty waited for a failure's detection or for a key
reload, and now wait for that. One such replacement failed: with four of eight nodes dead, the status says `unavailable` about a second before admission refuses.

## Check of the conversion

A model-run reviewer who had not converted them normalized the syntax trees of all 400 scripts and their tests with a program of its own, and compared them statement by statement,
with every timeout, cluster option and fault. 251 were identical. It read the differences of the other 149, and the support modules. None of the 624 conditions was lost or changed, but for those that a folded `--control` made always true.
A search of each test's call graph found no mount, packet filter or change of group id outside an `isolated` test.

| Finding | Repair |
|---|---|
| Three of the thirty replaced sleeps were triggers. The duplicate of a node's name needs an outage of several seconds; an owner with old keys admits until it has missed heartbeats; and `fail_nodes` returned at once for a node in `disk_failed` | Two sleep again, and the third waits until the node is down. Found by reading; none was run against its original bug |
| 17 media tests returned early after a refusal or any warning, as their scripts did. Since the warning about codecs that no browser plays, the test of joined program streams always did | `attempt_ingest` omits that warning. 14 tests now always check the media, and three check the message's cause |
| The test of a position after a ticket's renewal only printed the number of renewals | It requires one |
| Eight tests set `LD_PRELOAD`, and two a descriptor limit, in a process that later tests share | The variable goes only to the daemon; the two are `isolated` |
| Renaming had also changed `log_message` of four HTTP handlers, and the names of six environment variables | Three handlers duplicated `start_backend`; the variables are constants |
| No test had a title that 0.3.0 has split and that then loses a group | `test_split_cluster.py` has one |

Smaller differences remain: `cluster.run` and `cluster up` may take 180 s instead of 90 s and 60 s, nodes reserve no memory instead of 8 MiB, and one script's manual option `--delay` is gone.
No further sleep was replaced, since those three show that a status can change long before the effect that a test needs.

Tests with the marker `slow` become outdated unnoticed. Of the 51 of 65 cases that the reviewer ran, on a busy host, six failed. Two needed VLC, which was not installed, and one
had found a bug of the new gateway. One parsed outdated URIs. One waited for a replacement that needs `--force` since nodes detect a restore, and now forces it and expects the same positions.
`test_limit_counting_omits_delayed_gateway_change` is deleted, because a restarted gateway no longer asks a head-end; `ADelayedRenewalDoesNotRestartAStoppedStream` covers its cause.

## CI

| Option | Result |
|---|---|
| A precompiled header of the standard library, protobuf, spdlog and JSON | 1 to 3 s of 2 to 29 s for each file, about 13%, for 168 MB in each preset. Rejected. I expected half, because `-fsyntax-only` takes 5 s of 8, but that time is template instantiation |
| `-O1` or `-g0` | 2 to 19%, and CI would not test the shipped code |
| Lint and the sanitizer builds with `SCHED_IDLE` beside the cluster tests, which mostly wait (chosen) | See below |
| One pytest run, with the tests of over a minute first (chosen) | The two runs each had a tail of over two minutes |

Lint and the builds must also be niced, because nodes count other processes against their CPU capacity unless they are.

| Run | Result |
|---|---|
| Every test at once, 34 at a time, at a load average of 190 | 10 min. Eight browser cases failed on frozen frames, late starts or a low rendition |
| The loader's twelve fault cases apart, on an idle host | They pass in 84 s. The rest takes 9 min, with lint and three builds beside it, and three other browser cases fail |
| All browser tests apart, twelve at a time (chosen) | That is the concurrency that they had before |

The goal of 20 minutes from a cold start is not met.
