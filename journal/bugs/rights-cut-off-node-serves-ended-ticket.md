# A node that had missed one write served an ended ticket until its expiry

**Found by** an independent test of the core, by a model.

**How it showed.** One node was cut off from the head-end, but not from its peers. The operator closed a title's window and then revoked its streams. That node still served the viewer 30 of 30 units.
A node that had missed a resume likewise served the evicted viewer.

**Cause.** Peer leases passed on only revocations. A closed window releases a reservation with one write, which nothing repeated, and the revocation then found no reservation to revoke.

**Fix.** Leases also carry releases and the epochs of new viewers. No write waits for those, so they arrive with the next lease, within about 0.5 s. A revocation must hold at its acknowledgement,
so it also revokes the streams that a window or an end has released in the last 4.5 s.

The first design merged a new viewer's epoch alone. If the resume's write had failed on most nodes, every record would then have had a viewer epoch above its ticket, which no request can resume.
A node therefore asks for the whole record with its next renewal.

**Cost.** About 25 bytes between each pair of nodes for each release or resume, and a list of those of the last two minutes in each node's memory.

**Tests.** `RightsTest.ANodeThatHasMissed*` and `ARevocationJustAfterAClosedWindow*`.
