# Accounts without an account store

Superseded in 0.4 by [account shards](account-shards.md).

A backend could reach a stream only by its id, and a viewer whose stream was revoked reloaded the signed URL and played on.

Only the chosen option was built; the others were rejected by reasoning, not by measurement.

| Option | Assessment |
|---|---|
| Account records in etcd | A write for each admission, and a restored snapshot undoes revocations |
| A home group for each account | A second quorum write for each admission, a second group that must be up, and a migration of 0.1.0's positions |
| **Search the stream records, which already have the account** | No new write and no migration; each call asks every node |

The archive is ordered by stream id. Each node therefore remembers the 32-bit account and link hashes of each file that it has
read, and reads only matching files: at most 8 bytes of memory for a record of 103 bytes. The search was not measured
with a full archive.

A limit that refuses the new viewer needs the search before the grant, and locks out a customer who reloads the page
until the old reservation ends. Revoking the oldest streams after the grant does neither.

A URL's revocation is a stream record in every group, so replication, catch-up, group removal and expiry (32 days, against
a URL's 30) needed no new code. It stays in memory, and a gateway checks it concurrently with its title lookup.
