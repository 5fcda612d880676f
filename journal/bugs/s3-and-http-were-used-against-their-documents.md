# S3 and HTTP were used against their documents

**Found by** independent tests of external interfaces and of public media, by models, with a mock of S3 that verifies signatures. Nothing ran against Amazon's service.

| Trigger | Effect | Fix |
|---|---|---|
| CompleteMultipartUpload ends after status 200 with neither a result nor an error | `backup --verify` exited 0, and the damaged object stayed | The response must have its result element, and is otherwise retried |
| It takes over a minute, with white space in between | libcurl aborted it as too slow, and the repetition got `NoSuchUpload` | That request may stall for 30 minutes |
| `InternalError` inside a 200, or 400 `RequestTimeout` | One error aborted the title's upload | The one retry loop also reads S3's error code |
| A bucket with Object Lock | Every upload was refused | Each PUT has `Content-MD5` |
| A firewall that requires `User-Agent` | Sources and webhooks got 403 | It is sent |
| `Retry-After`, or a 307 from S3 | The header was ignored, and the redirect failed the command | The wait follows the header, up to a minute. A 307 is followed and signed again, unless it leaves TLS |
| A source URL with brackets or non-ASCII characters | It was refused | Commands and jobs share one parser that accepts what browsers leave unencoded. The request has the URL as it was given, since a signature may cover it |

After `NoSuchUpload`, looking for the object was rejected: under `--verify`, the damaged one has the same key and size. The title fails, and the next run finds it.

**Tests.** `tests/integration/backup/test_bucket_protocol.py`. The slow completion has none, since it takes 90 s.
