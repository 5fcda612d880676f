# record-10: A position file that disappears while its node is stopped is never restored

**Found by** an independent model-run test with a record of clients' requests.

**Symptom.** The node counted toward read quorums without those records. After the same on a second node of three, the
third one's death gave 404.

**Cause.** The directory was taken for the list of files.

**Fix.** The log has the number of archive files. With fewer at a start, the node copies everything, as for a corrupt file.

**Cost.** Three bytes in each frame of the log.

**Test.** `PositionStoreTest.AFileThatIsMissingAtTheStartIsADataLoss`, which replaces
`record/slow/missing_position_file_is_not_restored.py` in CI.
