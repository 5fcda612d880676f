"""`backup` fails a title whose CompleteMultipartUpload takes over a minute, although S3 keeps the connection alive.

Promise (docs/backup.md): it copies the titles to an S3 bucket, and exits 1 only if a title cannot be read.
Trigger: the completion takes 90 s. The S3 API reference says that it "could take several minutes", and that S3
"periodically sends white space characters to keep the connection from timing out". The mock sends one every 10 s.
It completes the upload after 90 s whether or not the client has waited. A concurrent repetition waits for that, and
then gets NoSuchUpload, the documented error for an upload that "might have been aborted or completed".
Expected: one CompleteMultipartUpload, exit status 0, and a snapshot with the title. --control: the completion takes
30 s.
"""

import contextlib
import json
import threading
import time

from tests.known_issues.support.interfaces_support import MockS3, create_cluster, ingest_multipart_title
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result

COMPLETION_DURATION_S = 30 if IS_CONTROL else 90
WHITE_SPACE_INTERVAL_S = 10
upload_lock = threading.Lock()


def complete_slowly(request):
    if request.operation != "CompleteMultipartUpload":
        return False
    with upload_lock:
        if request.query["uploadId"] not in s3.uploads:
            return False
        request.start_chunked_xml()
        for _ in range(COMPLETION_DURATION_S // WHITE_SPACE_INTERVAL_S):
            time.sleep(WHITE_SPACE_INTERVAL_S)
            with contextlib.suppress(OSError):
                request.send_chunk(" ")
        result = request.complete_upload()
    request.send_chunk(result)
    request.send_chunk("")
    return True


s3 = MockS3()
s3.intercept_request = complete_slowly
with create_cluster("--gateways", 0) as cluster:
    ingest_multipart_title(cluster)
    exit_status, output = s3.run_cli(cluster, "backup", timeout_s=200)
request_count = s3.operations.count("CompleteMultipartUpload")
title_count = sum(len(json.loads(s3.objects[key]).get("titles", [])) for key in s3.list_keys("snapshots"))
exit_with_result(
    (exit_status, title_count) == (0, 1),
    "exit_status=0 and title_count=1 in the snapshot",
    f"exit_status={exit_status} and title_count={title_count} after {request_count} completion requests: {output}",
)
