# HEAD requests kept a reservation, and restarted a stream

**Found by** two independent tests, of the clients and of gateways, by models.

**Symptom.** A HEAD of each segment kept the reservation for the title's duration, and counted as watched time. A HEAD of `map.json` admitted a stopped stream again.

**Cause.** HEAD took the path of GET while the playback had a reservation, and always for a segment map.

**Fix.** HEAD has a path that restarts nothing and records no use.

**Test.** `GatewayTest.HeadRequestsDoNotExtendAReservation` and `test_head_of_a_segment_map_restarts_no_stream`.
