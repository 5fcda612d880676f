# How a restore keeps identities

**Problem.** Tickets, playback URLs, ETags, idempotency keys and the shards' copies name a title by id and version, and a track by index. A restore chose all of them anew, which
[eight reproductions](bugs/restore-invented-identities.md) showed as lost positions and wrong bytes. Nothing here was decided by measurement.

## Titles

The publish carries a `TitleIdentity`, and the catalog takes as much of it as is safe.

| Option | Result |
|---|---|
| Map old ids to new ones in each reader | Rejected: the gateway, the derivation of stream ids and the nodes would each need the map, for good |
| Set the id when the ingest begins | Rejected: after an aborted restore, other content would become version 1 under that id |
| Take the identity from the title's object | Only for snapshots of 0.4.0. Versions with equal content share an object, so its header can be outdated |
| Set it in the publish, from the snapshot | Chosen |

Keeping a number creates a new hazard: the lost cluster may have issued the following ones after the backup, and a replacement would reuse them for other content. A restore
therefore sets `last_version` to the end of the catalog epoch's range, and from there on each version skips a random count. That also covers a saved version from a later epoch than the new
cluster's, for which a loss of etcd would not start a new range. Raising the title's epoch instead was rejected, since later epochs of the catalog would then not outrank it.

Track revisions have no such skip. A playback that began after the snapshot, in a stream that began before it, can name a track index that the restored cluster gives to another track.
Its segment times must also be equal for the gateway to serve it.

## Streams

A restored record must end the saved ticket in a new cluster, and must not touch it in the cluster that still serves it.

| Option | Result |
|---|---|
| An epoch above the saved one | It replaces the ticket of a live stream. Used only if the title has another id, so that no live stream can exist |
| Read each stream before writing it | It doubles the file reads of a restore |
| Store the time of the title's restore, and release all earlier epochs | It also ends tickets from after the snapshot, but needs a field in every marker. With the title's id kept, such a ticket no longer harms the record |
| Keep the epoch one below the saved one, and release the saved ticket if its replica is not in the catalog | Chosen. Replica ids are random, and a reservation pins its replica |

The first plan was to use the cluster's creation time as the boundary. It fails for a migration, in which the old cluster runs on after the new one was created.
