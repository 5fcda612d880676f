# storage 17: A spare that could not reach one peer kept the slot

**Found by.** An independent model-run test of storage.

**Symptom.** The rebuild stayed at 0 bytes while a second spare was idle.

**Cause.** A rebuild needs every peer, but a replacement needed a majority's suspicion.

**Fix.** The rule of [storage 5](storage-small-spare-blocks-rebuild.md) also applies when a rebuild fails although the
group suspects no slot.

**Cost.** As there.

**Tests.** `tests/reproductions/storage/partitioned_spare_blocks_rebuild.py` fails on 0.2.0 and passed with the fix.
