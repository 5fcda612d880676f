# storage 13: A group did not fall back on the old disk once the spare stored more bytes

**Found by.** An independent model-run test of storage.

**Symptom.** A copy into the group during `nodes replace`, and then a second failure, left titles unreadable.

**Cause.** Reinstatement compared stored bytes, which include copies that the old disk never had.

**Fix.** After a second failure, a former holder that had completed its rebuild is reinstated whatever the byte counts,
and reads the copies from the displaced spare. That spare is not preferred again, so the slot cannot alternate.

**Cost.** One new field in the group's configuration.

**Tests.** `tests/reproductions/storage/copy_prevents_fallback_to_old_disk.py` fails on 0.2.0 and passed with the fix.
