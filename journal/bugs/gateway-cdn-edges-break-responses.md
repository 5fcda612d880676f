# The edge configurations break responses

**Varnish.** It streamed a miss to its viewers, so a gateway that died inside a fill truncated the segment for all who had joined it, and a paused one blocked them for 60 s.
It now fetches a file whole, gives up after 3 s of silence, and repeats the fill at the other gateway. A miss's first byte is later by the transfer from the gateway.
nginx has no such mode. Neither stored the truncated file. Test: `test_cdn_faults.py`.

**nginx.** `$` also matches before a final line feed, so `playlist.m3u8%0A` matched its location, and the decoded line feed ended the request line to the balancer.
The client got no valid response; no unauthorized request got media. The patterns now end in `\z`. Test: `test_unauthorized_request_never_gets_a_cached_segment`.
