# The page reports an outage, and retries forever, for media that the browser cannot decode

**Found by.** An independent model-run test of the clients and connectors.

**How it showed.** For AAC in 5.1(side), which Chromium rejects, the page said "The service is not responding" and kept its
reservation. 0.2.0 has it too.

**Cause.** Only a codec string that the browser refuses counted as permanent, not an error of the video element.

**Fix.** With Media Source Extensions, the third such error within 12 s of one position ends the playback with "This browser
cannot decode it". The first two are retried, since a hardware decoder can be lost.

**Failed attempts and rejected options.** Declaring the standard 5.1 layout would not decode: FFmpeg codes those channels in another order.
[That bug](page-custom-aac-layout.md) is still open.

**Cost.** None.

**Tests.** `connectors/page_retries_undecodable_aac_forever.py` fails before the fix.
