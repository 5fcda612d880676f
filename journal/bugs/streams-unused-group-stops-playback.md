# histories-6: The outage of a group with an unused rendition stops a playback in a healthy group

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** After a seek, every segment of the healthy group got 503.

**Cause.** The renewal dropped the failed group's rendition. The gateway then ended all sessions, and a takeover needs every rendition.

**Fix.** It closes only the sessions of the dropped rendition, takes its audio from the video's rendition if that has the same, and takes the stream over again when a request needs it.

**Second fix.** From a request for that rendition, or a takeover, the whole playback still got 503. A takeover now accepts a ticket that lacks renditions after it has tried
other replicas. Only the requests that need a missing one fail, and they cause another takeover at most every 5 s. A gateway that had loaded the rendition keeps it, so its
playlists still work, and its audio comes from any rendition that has the same.

**Left.** A gateway that has not loaded it serves only the other renditions' segments. The playlists, the subtitles' numbers and the audio's segment boundaries derive from the failed
group's manifest, which it cannot read, and guessing them could give a player wrong bytes. Audio is listed from the lowest rendition, so such a player stalls until it resumes by
stream id. A fix needs a copy of that manifest outside its group.

**Cost.** After such an outage, the next change to that rendition needs a head-end and can be refused. Each such attempt reconnects the playback's other sessions.

**Test.** `histories/outage_of_unused_rendition_stops_playback.py`, `histories/request_for_unavailable_rendition_stops_playback.py` and `known/takeover_needs_every_rendition.py` failed
before and pass. `known/takeover_lacks_audio_of_unavailable_group.py` shows the remainder.
