# A full gateway refused a resume for the stream's own reservation

**Found by** two independent tests, of the clients and of the core, by models.

**Symptom.** A paused viewer reloaded with a newly signed URL, and got 503 on every attempt.

**Cause.** A link chooses the worker thread, and a resume freed the stream's reservation only in its own thread.

**Fix.** It frees the reservation in all threads first.

**Test.** `test_full_gateway_resumes_its_stream_with_any_link`.
