# A page that closed during an outage forgot the viewer's rewind

**Found by** a full run of the browser tests. Release 0.4.0 did not have it.

**How it showed.** With all gateways down, the viewer went back from 42 s to 10 s and closed the page. The resume started at 40 s. The failure was first taken for a rare race, but it repeats on every run.

**Cause.** Since [a closing page sends its stop to several gateways](loader-stop-goes-to-dead-gateway.md), `reportPosition` resolved at once after `pagehide`. The page takes a resolved report as stored, and its
handler still runs before the page is gone. It wrote 10 s as `storedSeconds` into the history, so the next page saw [no unstored rewind](page-rewind-during-outage.md) and used the cluster's position.

**Fix.** `reportPosition` has one contract again: it resolves only when a gateway has accepted the report, and rejects when all requests have failed. Ignoring the result in the page would have left the false
acknowledgement to every other application of the loader.

**Test.** `test_resume_follows_a_rewind_that_no_gateway_has_received`, unchanged.
