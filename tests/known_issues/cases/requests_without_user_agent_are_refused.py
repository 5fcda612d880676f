"""Requests for sources and webhooks have no User-Agent header, so a server behind a common firewall rule refuses them.

Promise (docs/ingest-jobs.md): a worker reads https:// and http:// sources, and posts the job to webhook_url.
Trigger: the server answers 403 without User-Agent, as the rule NoUserAgent_HEADER of AWS WAF's core rule set does.
RFC 9110, 10.1.5 says that a client SHOULD send the header; libcurl sends none unless CURLOPT_USERAGENT is set.
Expected: the job succeeds, and its webhook is delivered. --control: the server does not require the header.
"""

import json

from tests.known_issues.support.interfaces_support import QuietHandler, QuietServer, create_cluster
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    wait_until,
)


class FirewalledServer(QuietHandler):
    def handle_request(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if not IS_CONTROL and not self.headers["User-Agent"]:
            return self.send_body(403)
        return self.send_range(film) if self.command == "GET" else self.send_body(200)

    do_GET = do_POST = handle_request


def get_job_after_webhook():
    job = cluster.call_api("GET", f"/v1/jobs/{job_id}")[1]
    return job if job["webhook_state"] == "delivered" or job["webhook_error"] else None


server = QuietServer(FirewalledServer)
settings = [
    "--set",
    f"worker.allowed_hosts={json.dumps([server.address])}",
    "--set",
    f'worker.webhook_secret="{"a" * 64}"',
]
with create_cluster("--gateways", 0, "--workers", 1, *settings) as cluster:
    film = cluster.generate_film("film.mp4", 4, 1, 1).read_bytes()
    request = {
        "title": "film",
        "sources": [f"http://{server.address}/film.mp4"],
        "webhook_url": f"http://{server.address}/hook",
    }
    status, content = cluster.call_api("POST", "/v1/jobs", request)
    check_setup(status == 200, format_response(status, content))
    job_id = content["job_id"]
    job = wait_until(get_job_after_webhook, 40, "attempt of the webhook")
exit_with_result(
    (job["state"], job["webhook_state"]) == ("succeeded", "delivered"),
    "state=succeeded and webhook_state=delivered",
    f"state={job['state']} ({job['error']}) and webhook_state={job['webhook_state']} ({job['webhook_error']})",
)
