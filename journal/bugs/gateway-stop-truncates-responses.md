# A gateway that is stopped truncates its responses

**Found by.** Reading the code, during the search for [another bug](gateway-edge-changes-owner-of-nginx-directories.md).

**How it showed.** A response that exceeded the sockets' buffers ended at SIGTERM, and nginx cannot repeat a begun response.

**Cause.** The gateway exited at once.

**Fix.** It closes its port and the connections whose response has not begun, so that a proxy repeats those requests at
once, and completes the other responses.

**Cost.** A player that does not read delays the exit by 8 s, and its response is then still truncated, with a warning in the log.

**Tests.** `test_gateway_drains_responses_after_sigterm` fails before the fix.
