# Rights that no resume and no clock can change

## Problem

Independent tests, by a model, escaped `revoke-streams` in four ways, and a window's end in one. The revocation stored a reading of the head-ends' start clock, and a
stream was revoked if its *current viewer* had started before that reading. So:

- any resume that passed an outdated catalog replaced the start, and exempted the stream for good (8 of 8 after a drain);
- a head-end that had just restarted with an earlier clock revoked nothing (3 of 3);
- in the other direction, a resume with a large `age_ms` dated a later stream before the revocation, and so revoked it.

## What a revocation is compared with

| Option | Result |
|---|---|
| Refresh the catalog in each resume | One etcd read for each resume, and no resume during an outage of etcd. A resume between the reading and its commit still escapes |
| The stream's first start on the start clock | Closes the escapes by resume. This was the first plan. It keeps the clock: the revoking head-end must first recover the clock from every group, and one that is partitioned from a head-end with a later clock still misses that one's streams |
| **A logical value: the stream stores its title's epoch plus 1 at its first reservation** | Chosen. No clock takes part. It costs 2 bytes in a record, and 10 if the title was ever revoked |

The logical value has one hazard: a stream that takes it from an outdated catalog is revoked although it started after the acknowledgement. The owner that reserves therefore
sets it, not the head-end that took the request. A revocation succeeds only after that owner has read it, and the owner of a later copy has read it with that copy. If this ever fails,
the error is a revoked stream, not a leak.

Records of 0.4.0 have only their clock reading. A new epoch is 2^62 plus the command's number, which exceeds every reading, so the first new revocation covers all of them, as it must.
Command numbers already rise through a loss of etcd. A repetition computes the same epoch, which removed the special case for it. A restore lowers a stream's value to its new title's epoch
plus 1, because the backup's cluster had other command numbers.

## Which window a ticket gets

Any head-end signs a ticket, but a change of rights waited only for the owners of the title's groups. 22 of 36 tickets from just after a new window lacked its end.

| Option | Result |
|---|---|
| Wait for every live head-end | A dead head-end fails the command until its lease ends, and one without a lease still signs |
| Return the owner's `TitleRecord.revision`, and refresh if it is later | During an outage of etcd, a head-end that has missed any change of a title could sign no ticket for it |
| **Return the owner's window end and its command number** | Chosen. No further message, and no dependence on etcd |

The command also asks every live head-end to refresh, and waits for up to 1 s, but does not require an answer. That keeps lookups, listings and a group's next owner current.

**Not covered.** A head-end that has been cut off from etcd and from the command's head-end since before a change, and then claims a group whose owner has died, grants with the earlier rights until it
reads etcd. A revocation then ends those streams. The nodes' markers have the rights, so a claim could read them there.

## Which epochs a renewal may name

`viewer_epoch` was the previous ticket's epoch plus 1, and any value from it upward renewed. An upper bound alone would have passed the test that found this, and left the evicted device's own epoch plus 1.
`viewer_epoch` now follows the clock, as the first ticket's epoch does, so the accepted range is that of the current viewer's tickets. An exact list of epochs was rejected: a viewer's ticket can be missing
from a record that another group has continued from a shard's copy, and its 403 would be final. An epoch is therefore still no credential, and the guide says where a backend must take it from.
