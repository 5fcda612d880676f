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

## CI

| Option | Result |
|---|---|
| A precompiled header of the standard library, protobuf, spdlog and JSON | 1 to 3 s of 2 to 29 s for each file, about 13%, for 168 MB in each preset. Rejected. I expected half, because `-fsyntax-only` takes 5 s of 8, but that time is template instantiation |
| `-O1` or `-g0` | 2 to 19%, and CI would not test the shipped code |
| Lint and the sanitizer builds with `SCHED_IDLE` beside the cluster tests, which mostly wait (chosen) | See below |
| One pytest run, with the tests of over a minute first (chosen) | The two runs each had a tail of over two minutes |
