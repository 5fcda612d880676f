# Streams as a state machine

## Problem

`GrantStream` decided admissions, resumes and renewals in one function, with about 60 branches and 11 derived booleans, between calls that released and wrote. It could be tested only through
simulated nodes, and [its worst bug](bugs/streams-release-before-reserve.md) was an order of two effects that no test could see. An operation was an enum and six flags, with its arguments in
the fields of a record that did not mean what they said.

## Design

`StreamOperation` is a `oneof` of typed operations. `DecideTransition(record, operation, owner_state)` is pure, and returns a list of actions and the record to apply them to. The coordinator locates
the record and runs the actions. `stream_transition_test.cc` has one row for each case. The coordinator, the router and the routes are coroutines, which removed the replica search's state object and
the chains of completions.

| Question | Options and choice |
|---|---|
| Where do lookups of pointers and lost groups go? | They need I/O between their decisions, so they stay in the coordinator, before the transition. Returning them as actions would have made the pure function an interpreter of itself |
| One idempotency token | Requests have one, `request_id`; a resume's `client_id` and `sequence` are hashed into it. I first stored only the latest token. But a delayed attempt of a keyed admission would then restart a stream that had been resumed and stopped since. A list of recent tokens would give a delayed resume a later viewer's ticket. So the record keeps the latest of each kind |
| A renewal's flags | `is_takeover` and `needs_new_replicas` became one ordered scope. A fourth value, `VERSION`, fixes a start during a replacement that got the old version without its lower renditions |
| `kFailedPrecondition` | A `reason` beside the code would have had to be copied wherever an error is rebuilt. Four new codes need nothing: `kReplicaWithdrawn`, `kSupersededRequest`, `kStaleTicket` and one for a gateway's ended sessions, which was deleted with those. The API keeps `failed_precondition` and 409, and adds `reason` |
| A pause without a position | It was stored as position 0 with a version that had to lose. A report's unit is now optional |

## Differences in behavior

- `needs_any_two_renditions` without `has_separate_audio` never changed a rate, and no longer replaces a reservation.
- `"max_streams": null` in a resume keeps the limit, as omitting it does. It used to remove it.
- A renewal with `needs_new_replicas` that fails on a stream with a reservation is repeated as a takeover, whatever the cause.

## Cost

The head-end's CPU time at 2,000 admissions a second, on three cores of a busy host, in alternating runs of `tools.benchmark.admission --groups 5 --headends 1 --titles 40 --streams 10000 --rate 2000`:

| Programs | Cores |
|---|---|
| 0.3.0 | 0.54, 0.54, 0.55 |
| With this change, and all others since 0.3.0 | 0.57, 0.59, 0.61 |

I did not profile the difference; coroutine frames and copies of the record are the likely cause. The coordinator and the router lost about 270 lines, but the transition, the typed messages and the
adapter for old records added more, so the change is about 220 lines longer in all. I had expected it to be shorter. The cases that make it long belong to takeovers and secondary groups.
