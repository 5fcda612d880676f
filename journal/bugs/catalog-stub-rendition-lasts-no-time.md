# A rendition that a restore had not yet found lasted 0 s

**Found by** the history recorder, once in seed 804.

**Symptom.** Two seconds after etcd was wiped, a start at 4 s got status 400, "it lasts 0 s". It succeeded a second later. A client does not repeat such a request.

**Cause.** A marker describes only its own track, and has stubs for the others. Until the restore has read a marker of each track, a rendition's `duration_us` is 0, and it stays so if that track is lost.
`MakeAdmission` compares the start with it. By reading, `LimitToCurrentVersion` and `GetResumePosition` do the same, so a lookup or a list can show position 0 meanwhile. The stored position is not changed.

**Fix.** All three, and a grant's `start_s`, take a duration of 0 for unknown (`LimitToRendition`).

**Test.** `test_start_is_valid_while_a_restore_lacks_its_rendition` covers the start. No test covers the positions.
