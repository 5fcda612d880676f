# A job did not record its publication, so a repetition undid later changes

**Found by** a design review and an independent test of publishing, both by a model, on the real programs.

| Trigger | Effect |
|---|---|
| The worker gets SIGTERM while a job makes thumbnails | The job ran again from the start. A title that was deleted meanwhile returned, and with `replace`, an added dub was lost |
| The worker dies just after the publication, with `max_attempts` 1 | The job and its webhook said `failed` for a live title |
| A cancellation falls between the publication and the ingest's exit | `cancelled` for a live title |
| Thumbnails that can never succeed, with `replace` | A new version in each attempt |
| A subtitle URL is left out, or `replace` drops a dub | `succeeded`, and only the worker's log had the warning |
| Two jobs name one title in NFC and NFD | They ran at once, and the earlier source could win |
| `s3://KEY:SECRET@BUCKET/...` | The secret was in the listing, the error and the webhook |

**Cause.** The publish only extended the lease. The job learned of it from the worker's release, up to a second later or never.

**Fix.** The catalog's transaction also writes the job, on the condition that the job is unchanged. A later attempt gets `--published-version`, reads no source, waits until the nodes have stored
the title, and adds the thumbnails only if the title still has that version. The worker forwards the ingest's warnings with each renewal and the release.

| Option | Verdict |
|---|---|
| Mark the job before the commit, or after it | Either order has a window in which job and catalog disagree |
| A separate key for the publication, without a condition | No conflict with renewals, but the fence would still rest on the head-ends' clocks, and each reader of jobs would merge two keys |
| The job's own key, conditional on its revision | Chosen. It is an exact fence against a cancellation and a new lease, and replaced the 10 s extension and both comparisons with the clock |
| End the job as `succeeded` in that transaction | Wrong: etcd's commit is not the acknowledgement. A wipe could lose a title whose webhook had been sent |
| Let the repetition run the same command, and refuse a second version | It uploads the whole film before the refusal, and fails on a presigned URL that has expired |

The condition has a cost that I first overlooked. The catalog reruns an edit after any failed condition, so one with an outdated revision would fail its whole batch, with other titles' edits, until the 5 s timeout.
Failing at the first rerun would starve a job at a head-end whose copy of the catalog is always behind. The edit therefore runs at most four times, and then answers `unavailable`; the client's repetition reads the job again.

If the worker is killed before it has forwarded the warnings, they cannot be recovered without the sources. The job then has one warning that says so.

**An independent test of this fix, by a model, found two faults in the further attempt.** It took any other version, and a missing title, for an operator's later change, so a job whose version had been lost with its group succeeded.
It now needs a higher version or a recorded deletion. It also gave the confirmation only one request's timeout, so it failed while a prepared copy of the new version was being made. It now waits as `ingest --replace` does.

Two smaller faults went with this. A poll that had waited for a paused head-end leased a job to nobody, and the URLs of many sources displaced the cause from a job's `error`.

**Tests.** `tests/integration/ingest/test_job_publications.py`, and `JobStoreTest` and `JobTest` in `src/headend/jobs`. `OnlyTheHolderOfTheLeasePublishes*` asserted the lease's extension; it now asserts that a late or cancelled publication cannot commit.
