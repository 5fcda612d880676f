"""`backup` cannot write any object to a bucket that has a default retention period of S3 Object Lock.

Promise (docs/backup.md): it copies the library to an S3 bucket; the only stated condition is that the bucket
exists.
Trigger: the bucket has default retention. The S3 API reference (PutObject, UploadPart) then requires the header
Content-MD5 or an x-amz-checksum-* header, and S3 answers 400 InvalidRequest without it. x-amz-content-sha256 is
neither.
Expected: the backup succeeds. --control: the bucket has no Object Lock.
"""


from tests.known_issues.support.interfaces_support import MockS3, create_cluster, ingest_multipart_title
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result


def require_checksum(request):
    has_checksum = any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in request.headers)
    if has_checksum or request.operation not in ("PutObject", "UploadPart"):
        return False
    message = "Content-MD5 OR x-amz-checksum- HTTP header is required for requests with Object Lock parameters"
    request.send_s3_error(400, "InvalidRequest", message)
    return True


s3 = MockS3()
if not IS_CONTROL:
    s3.intercept_request = require_checksum
with create_cluster("--gateways", 0) as cluster:
    ingest_multipart_title(cluster)
    exit_status, output = s3.run_cli(cluster, "backup")
exit_with_result(
    exit_status == 0,
    "exit_status=0",
    f"exit_status={exit_status} and object_count={len(s3.objects)}: {output.splitlines()[0]}",
)
