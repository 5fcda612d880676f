# The history recorder's limited accounts

**Problem.** The recorder set `max_streams` only on admissions with an `idempotency_key`, and no client aborted a start, so it could not find S3: a request whose client has left gets a real viewer revoked.

**Design.** `history_limits.py` adds eight clients. Each account has a limit of one or two, starts viewers through signed URLs and through `stripecast play`, and usually stays at its limit, where one wrong start
revokes a viewer. It aborts admissions, resumes, gateway starts and segment requests to the other gateway after 1 ms to 1 s. The checks were written from the promises, before reading the fix.

| Rule | Meaning |
|---|---|
| Only later viewers displace a viewer | A viewer that has received media is revoked only if `max_streams` later starts may have been active together |
| Limit of viewers | 2 s after one viewer too many, the limit holds, unless more than single nodes were faulty |
| Positions list the latest viewer | An aborted request hides no later viewer, and an unused grant hides none at all |
| Stopped stream stays stopped | Nothing but a resume restarts it |

An aborted start on a gateway may count, at its place in the client's order. The stricter model, in which it never counts, was rejected: a gateway can answer just before the abort, and no client can tell.

**Changes to existing clients.** The keyed admissions now use their grants, since an unused one no longer counts. `play` of a deleted title says "not found" instead of "does not exist"; both count as 404, which
the catalog's model then checks. Catalog URLs pass `all_titles`.

**On 0.3.0** (seed 501, 240 s, all faults): 578 violations of three of these rules, and none of any other. Many come from unused grants, which 0.3.0 counted by design. If those count too, five viewers were
still revoked wrongly. The two that were traced are S3: an admission that a paused head-end executed 7 s after its abort, and an aborted takeover that outlasted the stop.

**On 0.4**, with all faults and two runs at a time on three cores. `mutate` found all 19 falsifications in seed 512.

| Seed | Groups | Code | Violations |
|---|---|---|---|
| 502 (240 s) | 3 of 4 | The first fix of S3 | Find 1, and the changed message of `play` |
| 503 | 2 of 8 | The same | None |
| 504, TLS | 3 of 3 | The same | None |
| 511 | 3 of 4 | After the coordinator's rewrite | Find 2 |
| 512, TLS | 2 of 8 | The same | None |
| 513 | 3 of 3 | The same | Finds 1 and 3 |

None of the finds needs a fault:

1. A segment request to the other gateway is aborted after 7 to 20 ms, and the stop is then acknowledged on the first. The takeover completes and the stream stays active, so the account's next start revokes an older viewer.
2. 100 ms after a gateway has answered a start, the account's positions still list the earlier stream of that title.
3. A segment is fetched from the other gateway, and the stop is acknowledged on the first. A lookup shows the stream stopped, and another 80 ms later shows it playing.

After the fixes of those three finds (`a31efb0`), seeds 521, 522 and 523 ran for 300 s each with all faults, on a loaded host. They had 42, 35 and 99 faults, and no violation in
about 260,000 checks each.
