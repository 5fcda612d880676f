# The HTTP fuzzer authenticated every request

**Found by** an independent model-run review of the changed tests.

**Symptom.** No input reached the limits for anonymous requests.

**Cause.** The authenticator used to return a `bool`, and now returns an optional key. The fuzzer still returned `false`,
which converts to the key 0.

**Fix.** It returns no key without an `authorization` header. No other authenticator has that mistake.

**Cost.** None for users.

**Tests.** The fuzzer itself.
