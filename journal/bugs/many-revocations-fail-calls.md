# With many revocations, a change of owner failed calls for good

**Found by** an independent test with real amounts of data, by a model.

**How it showed.** A group had 200,000 revocations. After a restart of its owner, the head-end blocked for 1 s every 7 s, and calls in flight got 503. With half as many, owners flapped.

**Cause.** Each new owner read all revocations, and sent them to the other holders in one message and one step. Above 32 MiB each node closed the shared connection, and the owner repeated it without a log line.

**Fix.** It reads and sends one page at a time, 20 ms apart, and repeats only the page that has failed. Repeated failures are the event `shard_copy_failing`.
A move of shards sends the revocations without a shard in pages too, and the export for a backup is merged by pages and formatted on a worker thread.

**Cost.** The copy of 200,000 revocations takes at least 4 s.

**Test.** `LargeDataTest.ANewOwnerSpreadsAllRevocations`.
