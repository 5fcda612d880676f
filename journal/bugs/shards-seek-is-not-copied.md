# A seek reached the shard only after 30 s

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** A gateway's player sought from 500 s back to 20 s. Its group failed 15 s later, and a resume with `allow_stale_position` started at 498 s.

**Cause.** The owner copied a stream when its polls showed a new pause or a new phase. A gateway's report sets no phase, and neither does a seek during a pause.

**Fix.** Each poll also lists the streams whose reports were more than the progress of playback.

**Test.** `SeekCopyTest` and `ShardCopyTest.APausedViewersSeekIsCopiedWithinTwoSeconds`.
