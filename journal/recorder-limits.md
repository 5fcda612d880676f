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
