# A CMCD position was too late after a change to a gateway with an earlier clock

**Found by** two independent tests, of the clients and of the core, by models.

**Symptom.** A player failed over and sought back from 515 s to 20 s. A resume started at 500 s.

**Cause.** The version of an estimate was the gateway's wall clock, and the nodes drop a lower one without an error. The order of download states was the same.

**Fix.** The nodes' notices state the stored sequences, and a gateway numbers above them. One that has had the playback before may know an old sequence. Its first estimate is durable, so the answer shows that, and it sends the estimate again within a second.

**Test.** `GatewayTest.EstimatesKeepTheirOrderAcrossGatewaysWithWrongClocks`.
