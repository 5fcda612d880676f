# G1: One anonymous HTTP request terminates a gateway, a head-end or a node

**Found by** an independent model-run test of the gateway. A chunked request with a trailer field of 70,000 bytes, sent in
two writes, aborted each daemon with "field value too large".

**Cause.** Beast throws for a field of 64 KiB and does not limit trailers. `ParseInput` checked the length only after the
parser had run, and one pass could hold 32 KiB of remainder plus a read of 64 KiB. The HTTP client had the same fault.

**The same mistake elsewhere,** from an audit of all input paths:

- Beast applies its header limit to each call, so a header whose reads ended between fields had no limit at all.
- `ReadMessage` read without yielding for as long as the socket had data.
- An RPC client that read no replies, even to pings, grew the server's output queue without a limit, and could have any
  number of requests pending.
- TLS records: see [G9](io-tls-key-updates-block-loop.md).
- JSON bodies, tokens, tickets and URL claims go through functions that return errors, and needed no change.

**Fix.** The parser never sees more bytes at once than the limit leaves, and the header's length is summed over its reads. A
call makes at most four reads. An RPC server stops reading a connection that has 32 MiB of unread replies, and refuses the
requests of a non-server role beyond 4,096 pending ones.

**Why the fuzzer missed it.** Its inputs had at most 16 KiB, and a simulated 1 Mbit/s link delivered them in small segments. The
bug needs 64 KiB, split so that the last read is long. `server_input` now expands markers into runs and splits the result into
reads, both with lengths near the powers of two from 8 to 128 KiB. It also feeds the HTTP client, and checks the length of
the headers that are delivered. Two earlier attempts failed: run lengths taken from the input (35,000 runs without a find), and uniformly
random lengths (4 seeds of 15 s).

**Cost.** None measured.

**Tests.** `HttpTest.RefusesALongTrailerThatArrivesInTwoParts`, `HttpTest.AppliesTheHeaderLimitToTheSumOfAllReads` and
`RpcTest.StopsReadingRequestsWhileTheirRepliesAreNotRead` failed before the fix and pass now. `RpcTest.LimitsThePendingRequestsOfAClient`
and `gateway/long_trailer_crashes_daemons.py` pass. On the old parser the fuzzer crashes within a second, also with its check of the
headers' length disabled; on the new one it ran for 45 s.
