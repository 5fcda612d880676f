# histories-6: The outage of a group with an unused rendition stops a playback in a healthy group

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** After a seek, every segment of the healthy group got 503.

**Cause.** The renewal dropped the failed group's rendition. The gateway then ended all sessions, and a takeover needs every rendition.

**Fix.** It closes only the sessions of the dropped rendition, takes its audio from the video's rendition if that has the same, and takes the stream over again when a request needs it.

**Left.** From such a request or a takeover until the group returns, the whole playback gets 503. Its playlists and audio segments derive from the failed group's manifest, which a
gateway that opens it cannot read. No fix of this remainder was attempted.

**Cost.** After such an outage, the next change to that rendition needs a head-end and can be refused.

**Test.** `histories/outage_of_unused_rendition_stops_playback.py` failed before and passes. `known/takeover_needs_every_rendition.py` shows the remainder.
