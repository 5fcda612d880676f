"""A cluster with backup, stream and URL helpers."""

import json
import os
import shutil
import tempfile
import time
from urllib.parse import quote, urljoin

from tests.known_issues.support.local_cluster import (
    LocalCluster,
    check_setup,
    format_response,
    log_message,
    send_request,
)

if directory := os.environ.get("STRIPECAST_CASE_DIRECTORY"):
    tempfile.tempdir = directory


class OperatedCluster(LocalCluster):
    """With `keys_from`, the cluster starts empty with the key files of that cluster, as docs/backup.md requires."""

    def __init__(self, *options, keys_from=None):
        super().__init__(*options)
        if keys_from:
            shutil.copytree(keys_from.directory / "secrets", self.directory / "secrets")

    def run_json(self, *arguments):
        return json.loads(self.run_cli("--json", *arguments, check=True).stdout)

    def run_logged(self, *arguments, timeout_s=90):
        """Runs a command that may fail, and logs its exit status and output."""
        result = self.run_cli(*arguments, timeout_s=timeout_s)
        result.output = " | ".join((result.stdout + result.stderr).strip().splitlines())
        text = f"{' '.join(map(str, arguments))}: exit_status={result.returncode} {result.output}"
        log_message(text.replace(f"{self.directory}/", ""))
        return result

    def call_required_api(self, method, path, body=None):
        status, content = self.call_api(method, path, body, timeout_s=30)
        check_setup(status == 200, f"{method} {path}: {format_response(status, content)}")
        return content

    def sign_url(self, title, **fields):
        return self.call_required_api("POST", "/v1/urls", {"title": title, **fields})

    def start_playback(self, url, **request):
        """Returns (HTTP status, response). A successful response also has the playback's absolute `path`."""
        status, content = send_request(
            self.gateway_address, "POST", url["link_path"] + "playbacks", request, timeout_s=30
        )
        if status == 200:
            content["path"] = urljoin(url["link_path"], content["url"])
        return status, content

    def report_position(self, playback, position_s, state):
        body = {"position_s": position_s, "state": state}
        return send_request(self.gateway_address, "POST", playback["path"] + "position", body, timeout_s=30)

    def watch_until(self, url, position_s, state="stopped", **request):
        """Starts or resumes a playback through `url`, reports `position_s` with `state`, and returns the playback."""
        deadline = time.monotonic() + 30
        while (response := self.start_playback(url, **request))[0] == 503 and time.monotonic() < deadline:
            time.sleep(0.2)
        status, playback = response
        check_setup(status == 200, f"playback: {format_response(status, playback)}")
        status, content = self.report_position(playback, position_s, state)
        check_setup(status == 200, f"report: {format_response(status, content)}")
        return playback

    def list_positions(self, account):
        """Returns a list of (title, position_s)."""
        streams = self.call_required_api("GET", f"/v1/accounts/{quote(account, safe='')}/positions")["streams"]
        return [(stream["title"], stream["position_s"]) for stream in streams]
