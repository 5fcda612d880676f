# CON-13: A gateway that is stopped loses the log records of its playbacks

**Found by.** A comparison of the documents with the promises.

**How it showed.** No `stream_ended` record appeared for a playback that was open at SIGTERM.

**Cause.** Only the periodic sweep wrote records.

**Fix.** A playback that is destroyed writes its record.

**Cost.** None.

**Tests.** `test_stopped_gateway_logs_the_records_of_its_playbacks` fails before the fix.
