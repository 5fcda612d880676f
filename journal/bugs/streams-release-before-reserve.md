# A stream gave up its reservation before it had another

**Symptoms.** Two nodes of a lower rendition's group stopped briefly, and the admitted playback of a replaced or deleted title got 404 for good; 0.2.0 recovered.
With a current title and a full group, 3 and 5 of 10 playbacks that retried a playlist lost their capacity to new viewers, and got 503 in every rendition.

**Cause.** A takeover with `needs_new_replicas` released the whole reservation, in every group, and then competed as a new stream. No new stream is admitted to
a withdrawn version. A resume that needs a higher rate, and a repeated key for another rendition, did the same, so their refusal ended the viewer that was playing.

**Fix.** All three reserve first. A group treats a reservation of a stream that it already holds as a replacement: it needs no capacity if the replica is the same and the
rate no higher, and is otherwise checked without the old one, which a refusal or a failed write restores. Only the groups that the new ticket does not cover are released, afterwards.
If the same viewer gets no new reservation, the operation runs again as a plain takeover. It reads the record again, because another group may have stored a ticket of the failed attempt.

**Rejected.** Omitting `needs_new_replicas` keeps a playback from a rendition's other replica. Checking the replacement as an additional stream refuses it in exactly the full group
in which it matters.

**A second loss behind the first.** After the group's return, the old version's low replica is pinned only by that group's reservation, which ends after 30 s without a connection.
A player on the high rendition asked for nothing there. A playback whose ticket lacks a rendition now renews it every 10 s while it fetches segments, and connects to each group
that the answer covers. A renewal keeps the epoch, so it disturbs no session.

**A gateway that has not loaded the missing rendition** could serve no playlist, subtitle or audio, because their names derive from that rendition's manifest.
A copy of each manifest outside its group would have solved that, at the cost of a second replication scheme that goes away once a version's tracks share a group. Instead, the
playback's token states what the first gateway saw: whether all renditions have the same audio segments, and which have all subtitles. Any loaded rendition then stands in. If the
audio differs, its bytes exist only in the failed group, and 503 is the right answer. The tokens of 0.3.0 state neither.

**Tests.** `SplitTitleTest.*`, `StreamServiceTest.ATakeoverForOtherReplicasKeepsItsReservationWhileNewStreamsAreRefused` and `test_gateway_outages.py`.
