"""Calls of the API for ingest jobs."""

import uuid
from typing import Any

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until


def call_job_api(cluster: LocalCluster, method: str, path: str, body: object = None) -> Any:
    """Repeats the call while no head-end is available."""

    def attempt_call() -> tuple[int, Any] | None:
        status, content = cluster.call_api(method, f"/v1/jobs{path}", body)
        return None if status in (0, 503) else (status, content)

    status, content = wait_until(attempt_call, f"a head-end answers {method} /v1/jobs{path}", 60)
    assert status == 200, content
    return content


def create_job(cluster: LocalCluster, title: str, source: str, **fields: object) -> str:
    body: dict[str, object] = {"title": title, "sources": [source], "request_id": uuid.uuid4().hex, **fields}
    return str(call_job_api(cluster, "POST", "", body)["job_id"])


def wait_for_job(cluster: LocalCluster, job_id: str) -> Any:
    """Returns the job when it and its webhook have ended."""

    def get_finished_job() -> Any:
        job = call_job_api(cluster, "GET", f"/{job_id}")
        return job if job["ended_unix_s"] and job["webhook_state"] != "pending" else None

    return wait_until(get_finished_job, f"job {job_id} has finished", 180)
