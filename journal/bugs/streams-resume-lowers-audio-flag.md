# histories-2: A resume through another gateway gives up the stream's reservation

**Found by** an independent model-run test with a record of clients' requests. It was a regression of the fix that reserves the right audio rendition.

**Symptom.** A paused viewer's reload got 503 on a full group, or the new version of a replaced title.

**Cause.** A gateway that has not opened the title resumes first without `needs_any_two_renditions`. That cleared the ticket's flag although the reservation kept its rate, so the
second resume released the reservation to raise it.

**Fix.** The flag stays set for as long as the reservation continues.

**Cost.** None.

**Test.** `histories/resume_on_other_gateway_loses_reservation.py` failed before and passes.
