# A gateway with room for a low rendition refused resumes and loaders

**Found by** an independent test of the clients, by a model.

**Symptom.** New viewers got the low rendition. A resume got 503 after it had evicted the previous viewer, and so did each start of a loader whose group has no `public_url`, which also left a reservation behind.

**Cause.** A resume did not state the rendition that the gateway had reserved. A loader's rendition was chosen for 2% of its bitrate, before the head-end gave it the delivery through the gateway.

**Fix.** A resume sends `max_rendition`. A downgraded start that does not fit revokes its unused stream, and starts again as an ordinary playback.

**Test.** `test_resume_gets_the_rendition_that_the_gateway_can_carry` and `test_loader_without_direct_delivery_gets_a_rendition_that_fits`.
