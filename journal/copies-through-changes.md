# Keeping the prepared copies through changes of a title

## Problem

`titles prepare --replicas 2` promises that a title survives the loss of a group. An added track is written to one copy, and a new version to one group, so every change passes through a state with one complete copy.
An independent test of storage, by a model, found four ways in which release 0.4.0 then erased the other one: a replaced track, a draining group, a group without room, and any new version.

## Incomplete copies

The planner kept an incomplete copy only if it served all tracks of some revision and could be completed in place. Otherwise one complete copy elsewhere sufficed to retire it.

| Option | Result |
|---|---|
| Ignore removed tracks when looking for a served revision | Fixes the replaced track. A copy that lacks a repaired original track still has no revision, and a drain or a full disk still retires one |
| Never retire an incomplete copy | The remainders of 0.3.0's split titles and of repairs would each become a whole copy, and a drain would never end |
| The first, and retire only while the required number of other groups have a complete copy (chosen) | A copy that cannot be completed in place moves, or stays. A remainder is completed if the title needs one more copy anyway |

One function, `ListCopyChanges`, now says what happens next. The planner, the status of a preparation and the acknowledgement of a replacement all ask it. They had three rules before, which is why `titles prepare` said "do not fit" about a copy that was completed 0.5 s later.

Reading for the same mistake found two more. A move could choose a group with an incomplete copy as its target, which merges two copies into one. And the demand policy and a drain could each retire a copy in the same round, each counting on the other's; the count is now checked again in the transaction.

A later seed of the simulator found a copy that retired while a track was being uploaded to it, which leaves a remainder with that one track. It now stays until the required copies serve the track.

## New versions

| Option | Result |
|---|---|
| Upload to every required group before the publication | Right, but the client's upload doubles, and the grant, the publication and their retries would all need several groups |
| Acknowledge at once, and keep the old replicas until the new version has its copies | My first plan. The kept copies would protect nothing: after an acknowledgement, the old version must never be served again |
| Withhold the old version's withdrawal, and so the acknowledgement (chosen) | The mechanism for an unreadable successor already does that, and reinstates the old version if the new one is lost. It needs no stored field |

New viewers still get the new version at once. Only the command waits. A request times out after 45 s and a copy can take hours, so a lookup now says `awaits_copies`, and the client polls that. It gives up after 60 s and a further second for each MB of the title.

The wait ends when no further copy can start. A prepared copy used to need a fully healthy group, so with one dead node the old copy there would have been erased and none made. The successor of a replaced version therefore also takes a degraded group.
The simulator's first 50 seeds failed 9 times, all at the end of the wait. In eight, one group was draining and the third was down, so no copy could start and both old ones were erased; the wait now also lasts while any group is unreadable and the old version has more copies.
In the ninth, one drain was cancelled 8 ms before another began, and a head-end saw both as draining. The same view had made the planner retire a required copy. That transaction now depends on the drains' fences. A withdrawal is a message to nodes and has no transaction, so it waits until no copy has been possible for 3 s.
If no group has room for the new copy beside the old one, the old one is still erased first; the alternative is a replacement that can never finish.

## Acknowledgements

Three commands took a lookup that showed their change for its acknowledgement. A lookup reads etcd, which has the change before the nodes do. Remembering the failed request would only fix a retry within one process, and not the operator's repetition of the command.
So "already has this change" now needs `POST /v1/titles/{name}/confirmation`, which runs the same delivery of markers as a change does.

## Playbacks with removed tracks

A ticket of HLS, DASH or the loader covers every track, and the head-end does not know which audio the player has selected.

| Option | Result |
|---|---|
| Always move without the removed tracks | A drain would cut the sound of a viewer who plays a removed dub, and who could have finished |
| Keep removed tracks in every copy until the last playback anywhere | Only a group's owner knows its reservations, and the target of a drain never had the track |
| Drop any track if the group cannot serve the stream, and otherwise only those that are neither video nor audio (chosen) | Nobody stalls. A drain waits for the playbacks that began before a video or audio track was removed |

A library viewer's ticket names exactly what it plays. If that was removed and its group is lost, it gets `not_found` and can resume.
