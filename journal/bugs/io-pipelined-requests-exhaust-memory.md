# playback-1: Pipelined anonymous requests take a server's memory without a limit

**Found by** an independent model-run test of the fix for G2, which had caused it. No release has it.

**Cause.** Each dispatch looked for a closed connection by reading up to 32 KiB, however much input was already buffered.

**Fix.** That read fills the buffer only up to its limit. A first version appended the wrong part of its storage, which the new test caught.

**Cost.** A closed connection is not noticed while 32 KiB of its requests are buffered.

**Tests.** `HttpTest.ReadsPipelinedRequestsNoFasterThanItServesThem` and `pipelined_requests_exhaust_memory.py`.
