# histories-6: The outage of a group with an unused rendition stops a playback in a healthy group

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** After a seek, every segment of the healthy group got 503.

**Cause.** The renewal dropped the failed group's rendition. The gateway then ended all sessions, and a takeover needs every rendition.

**Fix.** It closes only the sessions of the dropped rendition, takes its audio from the video's rendition if that has the same, and takes the stream over again when a request needs it.

**Second fix.** From a request for that rendition, or a takeover, the whole playback still got 503. A takeover now accepts a ticket that lacks renditions after it has tried
other replicas. Only the requests that need a missing one fail, and they cause another takeover at most every 5 s. A gateway that had loaded the rendition keeps it, so its
playlists still work, and its audio comes from any rendition that has the same.

**Third fix.** For a gateway that has not loaded it, see [streams-release-before-reserve.md](streams-release-before-reserve.md).

**Cost.** After such an outage, the next change to that rendition needs a head-end and can be refused. Each such attempt reconnects the playback's other sessions.

**Test.** `histories/outage_of_unused_rendition_stops_playback.py`, `histories/request_for_unavailable_rendition_stops_playback.py` and `known/takeover_needs_every_rendition.py` failed
before and pass.
