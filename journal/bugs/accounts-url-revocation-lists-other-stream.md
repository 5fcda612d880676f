# A URL's revocation listed a stream that it did not cover

**Found by** an independent test of accounts and rights, by a model.

**Symptom.** A URL without an account had resumed a stream, and a third URL had resumed it since. The second one's revocation listed it as `revoked`, while it played on.

**Cause.** The shard of the second URL keeps a final copy that no later grant updates, and the response listed it unchecked.

**Fix.** Such a copy is compared with the one in the stream's own shard.

**Test.** `ShardCopyTest.TheRevocationOfAUrlOmitsAStreamThatAnotherUrlHasResumedSince`.
