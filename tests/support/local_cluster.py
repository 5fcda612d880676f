"""A cluster of real processes, driven through the CLI and the HTTP API."""

import functools
import json
import os
import re
import select
import signal
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from typing import Any

from tests.support.cluster_processes import ClusterProcesses
from tests.support.http_requests import send_request
from tests.support.playback import Playback
from tests.support.programs import make_command, run_program

CRASH_REPORT = re.compile(r"^(?!\{).*(Sanitizer|runtime error:|terminate called|\*\*\* SIG)(.*\n){,40}", re.MULTILINE)


@dataclass
class Response:
    status: int
    headers: Message
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)


def kill_process(pid: int) -> None:
    """Sends SIGKILL and returns when the process has exited."""
    with open(os.pidfd_open(pid)) as handle:
        signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
        select.select([handle], [], [])


class LocalCluster(ClusterProcesses):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.token = ""  # An admin token, issued at the first start.
        self.mount_points: list[Path] = []  # They are unmounted at the end of the test.
        self.key_file = directory / "secrets" / "keys.json"
        self.ca_file = directory / "secrets" / "ca.crt"  # Exists only with TLS.
        self._playbacks: list[Playback] = []

    def up(self, settings: dict[str, object] | None = None, **flags: float) -> None:
        """Starts whatever is not running. `flags` are those of `cluster up`; `settings` maps KIND.KEY to a value."""
        arguments = [f"--{name.replace('_', '-')}={json.dumps(value)}" for name, value in flags.items()]
        arguments += [f"--set={key}={json.dumps(value)}" for key, value in (settings or {}).items()]
        run_program("cluster", "up", self.directory, "--detach", *arguments)
        self.token = self.token or self.issue_token("admin")

    def down(self) -> None:
        for playback in self._playbacks:
            playback.kill()
        run_program("cluster", "down", self.directory)

    def end_processes(self) -> None:
        """Like `down`, but also ends `children` and unmounts `mount_points`."""
        self.down()
        for child in self.children:
            child.kill()
            child.wait()
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point], capture_output=True)

    def run(self, *arguments: object, check: bool = True, timeout_s: float = 180) -> subprocess.CompletedProcess[str]:
        return run_program("--cluster", self.directory, *arguments, check=check, timeout_s=timeout_s)

    def attempt(self, *arguments: object, timeout_s: float = 90) -> subprocess.CompletedProcess[str]:
        """Runs a command that may fail or hang. The exit status is 124 after `timeout_s`."""
        try:
            return self.run(*arguments, check=False, timeout_s=timeout_s)
        except subprocess.TimeoutExpired as error:
            return subprocess.CompletedProcess(error.cmd, 124, "", f"no exit within timeout_s={timeout_s}")

    def spawn_cli(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        self.children.append(child := subprocess.Popen(self.make_command(*arguments), **options))
        return child

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run("--json", *arguments).stdout)

    def make_command(self, *arguments: object) -> list[str]:
        return make_command("--cluster", self.directory, *arguments)

    def play(self, *arguments: object, output: Path | str = os.devnull) -> Playback:
        """Starts `stripecast play ARGUMENTS` in the background. With `output` "-", read `Playback.process.stdout`."""
        self._playbacks.append(Playback(self.make_command("play", "--json", "-o", output, *arguments)))
        return self._playbacks[-1]

    def export_title(self, title: str) -> bytes:
        command = self.make_command("export", "-o", "-", "--", title)
        return subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=180).stdout

    def list_title_names(self, *flags: str) -> list[str]:
        return [title["name"] for title in self.run_json("titles", *flags)]

    def get_status(self) -> Any:
        return self.run_json("status")

    def get_node(self, group: int, slot: int) -> Any:
        """Returns the status entry of the slot's holder."""
        return next(node for node in self.get_status()["nodes"] if (node["group"], node["slot"]) == (group, slot))

    def kill_node(self, group: int, slot: int) -> Any:
        """Kills the slot's holder and returns the status entry that it had."""
        node = self.get_node(group, slot)
        kill_process(node["pid"])
        return node

    def kill_all(self, kind: str) -> None:
        """`kind` is a key of the status: "nodes", "headends", "gateways" or "metadata"."""
        for server in self.get_status()[kind]:
            if server["pid"]:
                kill_process(server["pid"])

    def read_config(self, name: str) -> dict[str, Any]:
        """`name` is "client" or a daemon, such as "node-0"."""
        return tomllib.loads((self.directory / "config" / f"{name}.toml").read_text())

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def find_crash_reports(self) -> list[str]:
        logs = {path.stem: self.read_log(path.stem) for path in (self.directory / "logs").glob("*.log")}
        return [f"{name}: {match[0]}" for name, text in logs.items() if (match := CRASH_REPORT.search(text))]

    @property
    def headend_urls(self) -> list[str]:
        return list(self.read_config("client")["headends"])

    @property
    def gateway_url(self) -> str:
        return str(self.read_config("client")["gateway"])

    @property
    def gateway_urls(self) -> list[str]:
        return [gateway["url"] for gateway in self.get_status()["gateways"]]

    @functools.cached_property
    def headend_addresses(self) -> list[str]:
        return [url.removeprefix("http://") for url in self.headend_urls]

    @functools.cached_property
    def gateway_address(self) -> str:
        return self.gateway_url.removeprefix("http://")

    def call_api(self, method: str, path: str, body: object = None, timeout_s: float = 10) -> tuple[int, Any]:
        """Returns the result of send_request from the first head-end that answers."""
        for address in self.headend_addresses:
            status, content = send_request(address, method, path, body, self.token, timeout_s)
            if status:
                break
        return status, content

    def issue_token(self, role: str) -> str:
        return self.run("token", role).stdout.strip()

    def request(
        self, method: str, path: str, body: object = None, role: str | None = "admin", token: str | None = None
    ) -> Response:
        """Sends `body` as JSON, with `token` or else one of `role`. `path` is a URL, or a path on head-end 0."""
        url = self.headend_urls[0] + path if path.startswith("/") else path
        request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), method=method)
        if token is None and role:
            token = self.issue_token(role)
        if token is not None:
            request.add_header("Authorization", f"Bearer {token}")
        context = ssl.create_default_context(cafile=self.ca_file) if url.startswith("https:") else None
        try:
            response = urllib.request.urlopen(request, timeout=60, context=context)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return Response(response.status, response.headers, response.read())
