# A playback whose reservation had ended was admitted again without the limits of a new one

**Found by** two independent tests, of the clients and of the core, by models.

**Symptom.** Stopped playbacks took the gateways to twice their limit, and after the loss of one, half of the admitted viewers got 503. One URL had six active playbacks against a limit of two.

**Cause.** A gateway takes any request with a playback's URL for a takeover, since it cannot know more before the nodes answer. The renewal that restarts a stream checked neither the gateways' limit nor the URL's.

**Fix.** Before a renewal may restart a stream, the gateway checks its limits for a new playback. If they fail, it renews only an active stream. A report still restarts the stream, since its position must not be lost, but that gateway then applies the limits to the next download. If the nodes have shown the ticket as stale, the head-end also counts the URL's streams. A stream that a start resumes for its own purposes stays a new one.

**Test.** `test_ended_playback_is_admitted_again_as_a_new_one` and `test_ended_playbacks_count_toward_the_url_limit`.
