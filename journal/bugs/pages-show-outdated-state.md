# The pages showed or stored an outdated state

**Tabs.** All tabs write one history entry for a title. The guard, "write only if the position has changed", failed once a key moved the old
tab's position, before the cluster's 403 arrived. Waiting for the acknowledgement does not suffice: after the end of a film, the second tab
starts a new stream, so the cluster fences nothing. The entry now names the session that started last. Any other stops at its next
report, with the message of a fenced one. A 403 also undoes what the viewer did since the last stored report.

**A reused name.** The entry has the title's version, and the listing has `first_version`. Dropping the entry would be wrong for a
page whose listing is older than the playback, so only the card ignores it; the cluster decides about the resume.

**Double click.** The first click scrolled another card under the pointer. "Show more" and a message's buttons do the same, and the
video can also arrive there, so one listener cancels any later click of a series whose target has changed.

**Dashboard.** It was green by default: it knew only the problems that it listed, and kept the last catalog summary after an error. It now
reports unrestored groups, orphaned and replaced nodes, and an unknown catalog. Selected text was frozen so that it could be copied; a wrong
state is worse than a lost selection, so only unchanged text stays selected. Without etcd, a head-end cannot tell whether the others have
changed a slot, so the page turns grey and says so.
