"""examples/backend, whose client is generated from docs/openapi.yaml, and the linter that its build runs."""

import http.client
import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.programs import REPOSITORY, run_command


@pytest.fixture
def example_directory(tmp_path: Path) -> Path:
    """A copy of the example and of the OpenAPI files."""
    source, directory = REPOSITORY / "examples" / "backend", tmp_path / "examples" / "backend"
    run_command(REPOSITORY / "scripts" / "install-example-packages")
    shutil.copytree(source, directory, ignore=shutil.ignore_patterns("build", "node_modules"))
    (directory / "node_modules").symlink_to(source / "node_modules")
    (tmp_path / "docs").mkdir()
    for path in (REPOSITORY / "docs").glob("*openapi.yaml"):
        shutil.copy(path, tmp_path / "docs")
    return directory


def build_example(directory: Path) -> subprocess.CompletedProcess[str]:
    command = ["npm", "--offline", "--no-update-notifier", "run", "build"]
    return subprocess.run(command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def test_example_lists_signs_and_revokes(
    start_cluster: StartCluster, make_film: MakeFilm, example_directory: Path
) -> None:
    built = build_example(example_directory)
    assert built.returncode == 0, built.stdout
    types = (example_directory / "build" / "headend.d.ts").read_text()
    assert "signUrl" in types and "beginIngest" not in types and "has_separate_audio" not in types

    cluster = start_cluster(group_size=3, spares=0)
    title, account = "series/pilot & more", "customer/17?"
    cluster.run("ingest", make_film(), "--title", title)
    Backend(cluster).admit(title=title, account=account, start_s=5)
    command = ["node", f"{example_directory}/build/backend.js", cluster.headend_urls[0], cluster.gateway_url, "0"]
    environment = {**os.environ, "STRIPECAST_TOKEN": cluster.issue_token("backend")}
    cluster.children.append(process := subprocess.Popen(command, env=environment, stdout=subprocess.PIPE))
    assert process.stdout
    connection = http.client.HTTPConnection(process.stdout.readline().decode().strip(), timeout=60)

    def call_example(method: str, path: str, account: str = account) -> tuple[int, Any]:
        connection.request(method, path, headers={"X-Account": account, "Connection": "close"})
        response = connection.getresponse()
        return response.status, json.load(response)

    assert call_example("GET", "/catalog")[1]["titles"] == [{"name": title, "position_s": 5}]
    assert call_example("GET", "/catalog", account="18")[1]["titles"] == [{"name": title, "position_s": 0}]
    assert call_example("GET", "/catalog", account="")[0] == 401
    assert [call_example("POST", path)[0] for path in ("/play?title=absent", "/play")] == [404, 400]
    url = call_example("POST", f"/play?title={quote(title)}")[1]["hls_url"]
    assert cluster.request("GET", url, role=None).body.startswith(b"#EXTM3U")
    assert call_example("POST", "/sign-out")[0] == 200
    assert cluster.request("GET", url, role=None).status == 403


@pytest.mark.parametrize("file_name, key", [("openapi.yaml", "security"), ("gateway-openapi.yaml", "operationId")])
def test_linter_refuses_an_operation_without_a_key(example_directory: Path, file_name: str, key: str) -> None:
    path = example_directory.parents[1] / "docs" / file_name
    path.write_text(path.read_text().replace(f"      {key}:", "      x-removed:", 1))
    built = build_example(example_directory)
    assert built.returncode != 0 and key in built.stdout, built.stdout
