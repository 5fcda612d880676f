"""`backup --verify` reports that it has replaced a damaged copy, although S3 has not completed the upload.

Promise (docs/backup.md): --verify "reads the existing copies too, and replaces damaged ones".
Trigger: the first CompleteMultipartUpload fails after its status 200, and its body ends with neither a result nor
an error. The S3 API reference says that a request can fail after that status, so the body decides. botocore and the
AWS SDK for JavaScript retry such a response.
Expected: the command exits 1, or the object is intact afterwards. --control: the body of that response has an
InternalError.
"""


from tests.known_issues.support.interfaces_support import MockS3, create_cluster, format_error, ingest_multipart_title
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result


def fail_first_completion(request):
    if request.operation != "CompleteMultipartUpload" or s3.operations.count(request.operation) > 1:
        return False
    request.start_chunked_xml()
    request.send_chunk(format_error("InternalError", "Please try again.") if IS_CONTROL else " ")
    request.send_chunk("")
    return True


s3 = MockS3()
with create_cluster("--gateways", 0) as cluster:
    ingest_multipart_title(cluster)
    exit_status, output = s3.run_cli(cluster, "backup")
    check_setup(exit_status == 0, output)
    [key] = s3.list_keys("titles")
    intact_content = s3.objects[key]
    s3.objects[key] = intact_content[:-1] + bytes([intact_content[-1] ^ 1])
    s3.operations.clear()
    s3.intercept_request = fail_first_completion
    exit_status, output = s3.run_cli(cluster, "backup", "--verify")
is_intact = s3.objects[key] == intact_content
exit_with_result(
    exit_status == 1 or is_intact,
    "exit_status=1 or is_intact=True",
    f"exit_status={exit_status} and is_intact={is_intact}: {output.splitlines()[0]}",
)
