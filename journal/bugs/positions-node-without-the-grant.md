# A node that had missed a grant ended its stream, and counted too much time

**Found by** the history recorder with faults of whole machines, seeds 902 and 903.

A node that is cut off from the owner learns a ticket from the viewer. Its record then has the ticket, but neither the position nor the start time of that grant; `viewer.ticket_epoch` marks such a record.
Two rules trusted it anyway.

| Symptom | Cause | Fix |
|---|---|---|
| A stream that was 2 s old had 10 s watched. A resume could add as much | The first report counted from position 0 and time 0, or continued the previous viewer's interval. The highest total wins a merge | Such a record takes no sample. Each report reaches a node that has the grant |
| A playing stream became `stopped` 5 s after its last report, when a machine's isolation ended | A gateway's stop ends the record's latest ticket unless the record has a later position. This one had none, so a delayed stop from before a restart ended the restart | In such a record, a stop ends only its own ticket |

**Why the stop could arrive late.** A gateway resets the connections that it gives up, so that their unsent bytes are dropped. It asked for that right after `Connect`, and `PendingConnection` ignored the call
until the connection was established. So it had never worked on real sockets, only in the simulator. The request is now kept.

**What is inferred.** The logs do not show which message ended the stream of seed 903. The times fit a retransmission on the closed connection, and both defects were reproduced separately. At first I dismissed
this cause because of the reset.

**Tests.** `ViewingRoutesTest.ANodeThatHasMissedAGrantAddsNoTime`, `StreamServiceTest.ADelayedStopDoesNotEndARestartWhoseRecordItsNodeHasMissed` and
`OutgoingConnectionTest.IsResetOnCloseIfThatWasEnabledBeforeItWasEstablished`. Each failed before its fix.
