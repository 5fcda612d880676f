"""`backup` aborts a title's whole upload after one error that S3 documents as retryable, if its status is 200 or 400.

Promise (docs/backup.md): it exits 1 if a title cannot be read. It retries an InternalError whose status is 500.
Trigger: each of two backups gets one temporary error. (1) CompleteMultipartUpload answers 200 with an InternalError
in the body; the S3 API reference says to retry it. (2) UploadPart answers 400 RequestTimeout, which S3 sends for a
connection that was idle for 20 s, and which the AWS SDKs list as a transient error.
Expected: the request is repeated, and both backups exit 0. --control: both errors have status 500.
"""


from tests.known_issues.support.interfaces_support import MockS3, create_cluster, ingest_multipart_title
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, log_message

ERRORS = [
    ("CompleteMultipartUpload", 200, "InternalError", "We encountered an internal error. Please try again."),
    (
        "UploadPart",
        400,
        "RequestTimeout",
        "Your socket connection was not read from or written to within the timeout period.",
    ),
]


def run_backup(cluster, operation, status, code, message):
    """Returns the exit status of a backup to a new bucket, whose first request for `operation` fails."""

    def fail_once(request):
        if request.operation != operation or s3.operations.count(operation) > 1:
            return False
        request.send_s3_error(500 if IS_CONTROL else status, code, message)
        return True

    s3 = MockS3()
    s3.intercept_request = fail_once
    exit_status, output = s3.run_cli(cluster, "backup")
    log_message(f"{code}: abort_count={s3.operations.count('AbortMultipartUpload')} output={output!r}")
    return exit_status


with create_cluster("--gateways", 0) as cluster:
    ingest_multipart_title(cluster)
    exit_statuses = {error[2]: run_backup(cluster, *error) for error in ERRORS}
exit_with_result(not any(exit_statuses.values()), "exit status 0 after each error", exit_statuses)
