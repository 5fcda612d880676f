# histories-9: A gateway refuses the resume of a reserved stream whose title was deleted

**Found by** an independent model-run test with a record of clients' requests. 0.2.0 has it too.

**Symptom.** It answered 404, while the old playback's URL and the head-end's resume worked.

**Cause.** It needed the title's current version before it looked the stream up.

**Fix.** Without one, it resumes a stream that has a reservation and the link's account and title name.

**Cost.** None.

**Test.** `histories/deleted_title_refuses_gateway_reconnect.py` failed before and passes.
