# A group with very many reservations never got a working owner

**Found by** an independent test with real amounts of data, by a model.

**How it showed.** One group had 170,000 CDN streams with long account references. After a restart of its head-end, every resume got "being recovered or moved", with nothing logged.

**Cause.** A new owner read all reserved records in one message, which exceeded 32 MiB. By reading, the batch of an owner's writes had no bound either, and reservations that expire together share one.

**Fix.** The read has pages, and a batch of writes is sent when it fills one. A recovery that has failed for 15 s is logged.

It would have needed no new field to fence the nodes with one request, and then use the paged search. But the search could get its answers from other nodes than the fenced ones,
and miss a write of the previous owner that is still in flight to them. Each page therefore carries the fence.

**Test.** `LargeDataTest.ANewOwnerRecoversAllReservations`.
