# A position was two units behind after a group's isolation

**Found by** the history recorder, once in 1,171 lists of seed 901 (`--groups 2 --duration-s 120 --faults kill_group,pause_group,isolate_group`).

**Symptom.** Just after a group had been cut off for 25 s, a gateway acknowledged a report of 37 s, and a list had 32 s for up to half a second.

**Cause.** Ordinary progress is acknowledged at once and sent within 0.5 s, which is within one unit only if the previous report has arrived. That one, of 35 s, was acknowledged under a lease that
outlasted the connections, and was lost with them. A new connection got only the positions that waited for a quorum.

**Fix.** A new connection also gets the latest ordinary position, before the node can grant a lease for the stream. Nodes ignore a version that they have.
My first attempt kept it in the lease only, which the renewals during the outage replace.
Making the first report after each new connection durable was rejected: one restarted node would cost a sync for every playback.

**Test.** `GatewayTest.ProgressThatIsLostWithTheConnectionsIsSentAgain`.
