"""Starts a cluster as docs/deployment.md describes: three etcd members, TLS and an etcd password.

The test must be `isolated`. Each server gets an address in 10.88.0.0/24 on the private loopback interface.
"""

import http.client
import json
import secrets
import shutil
import ssl
import subprocess
import tempfile
from pathlib import Path

from tests.support.isolation import require_private_namespaces
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command

SOURCE_ADDRESS = "10.88.0.250"  # Of all connections. etcd requires it in the certificates of its peers.
ETCD_PORTS = {"headend-1": 2379, "headend-2": 2381, "headend-3": 2382}


class DeployedCluster:
    def __init__(self, group_count=1, group_size=3, spare_count=1, headend_count=3, etcd_flags=(), headend_settings=""):
        self.directory = Path(tempfile.mkdtemp(prefix="stripecast-deployment-"))
        self.group_count, self.group_size = group_count, group_size
        self.etcd_flags, self.headend_settings = list(etcd_flags), headend_settings
        self.members = [f"etcd-{index}" for index in (1, 2, 3)]
        self.headends = [f"headend-{index + 1}" for index in range(headend_count)]
        self.nodes = [f"node-{index + 1}" for index in range(group_count * group_size + spare_count)]
        self.names = [*self.members, *self.headends, *self.nodes, "gateway-1"]
        self.hosts = {name: f"10.88.0.{index + 1}" for index, name in enumerate(self.names)}
        self.password, self.processes = secrets.token_hex(32), {}

    def __enter__(self):
        require_private_namespaces()
        try:
            self.write_files()
            self.start_processes(*self.names)
            for headend in self.headends:
                wait_until(lambda: self.get_status(headend).get("spare_count") == len(self.nodes), "registration", 60)
            self.run("groups", "add", "--count", self.group_count)
            self.wait_for_admission()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_processes(*self.processes)
        for path in self.directory.glob("logs/*.log"):  # pytest shows this if the test has failed.
            print(path.name, path.read_text(errors="replace")[-4000:], sep="\n")
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_files(self):
        (self.directory / "logs").mkdir()
        run_command("ip", "address", "replace", f"{SOURCE_ADDRESS}/24", "dev", "lo")
        cli = ["env", "--chdir", self.directory, PROGRAM_DIRECTORY / "stripecast"]
        run_command(*cli, "keys", "generate", "--key-file", "keys.json")
        run_command(*cli, "certificates", "create-ca", "ca")
        self.token = run_command(*cli, "token", "admin", "--key-file", "keys.json").decode().strip()
        (self.directory / "admin.token").write_text(self.token)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca/ca.crt")
        headend_urls = json.dumps([f"https://{self.hosts[name]}:7401" for name in self.headends])
        headend_addresses = json.dumps([f"{self.hosts[name]}:7400" for name in self.headends])
        endpoints = json.dumps([f"{self.hosts[name]}:2379" for name in self.members])
        for name, host in self.hosts.items():
            run_command(*cli, "certificates", "issue", "ca", "--name", name, "--host", host, SOURCE_ADDRESS)
            settings = {
                "headend": f'listen = "{host}:7400"\nhttp_listen = "{host}:7401"\ngroup_size = {self.group_size}\n'
                f'{self.headend_settings}\n[etcd]\nendpoints = {endpoints}\npassword = "{self.password}"',
                "node": f'listen = "{host}:7410"\nviewer_listen = "{host}:7411"\nhttp_listen = "{host}:7412"\n'
                f'data_directory = "data/{name}"\nheadends = {headend_addresses}\nreserved_memory_mib = 8',
                "gateway": f'listen = "{host}:7420"\nmetrics_listen = "{host}:7421"\nheadends = {headend_urls}',
            }.get(name.split("-")[0])
            (self.directory / "data" / name).mkdir(parents=True, mode=0o700)
            if settings:
                tls = f'ca_file = "ca/ca.crt"\ncertificate_file = "ca/{name}.crt"\nprivate_key_file = "ca/{name}.key"'
                (self.directory / f"{name}.toml").write_text(f'name = "{name}"\n{settings}\n[tls]\n{tls}\n')
        (self.directory / "client.toml").write_text(
            f'headends = {headend_urls}\ngateway = "https://{self.hosts["gateway-1"]}:7420"\n'
            'token_file = "admin.token"\n[tls]\nca_file = "ca/ca.crt"\n'
        )

    def format_initial_cluster(self):
        return ",".join(f"{name}=https://{self.hosts[name]}:2380" for name in self.members)

    def build_etcd_command(self, name):
        client_url, peer_url = (f"https://{self.hosts[name]}:{port}" for port in (2379, 2380))
        return (
            f"etcd --name {name} --data-dir data/{name} --initial-cluster {self.format_initial_cluster()} "
            f"--snapshot-count 1000 --listen-client-urls {client_url} --advertise-client-urls {client_url} "
            f"--listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url} "
            f"--cert-file ca/{name}.crt --key-file ca/{name}.key --peer-cert-file ca/{name}.crt "
            f"--peer-key-file ca/{name}.key --peer-trusted-ca-file ca/ca.crt --peer-client-cert-auth"
        ).split() + self.etcd_flags

    def spawn_process(self, name, command):
        with open(self.directory / f"logs/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def start_processes(self, *names):
        for name in names:
            daemon_command = [PROGRAM_DIRECTORY / f"stripecast-{name.split('-')[0]}", "--config", f"{name}.toml"]
            self.spawn_process(name, self.build_etcd_command(name) if name in self.members else daemon_command)

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def run_program(self, command, timeout_s):
        try:
            return subprocess.run(
                list(map(str, command)),
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=timeout_s,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"no exit within timeout_s={timeout_s}")

    def attempt(self, *arguments, timeout_s=90):
        return self.run_program([PROGRAM_DIRECTORY / "stripecast", "--config", "client.toml", *arguments], timeout_s)

    def run(self, *arguments, timeout_s=90):
        result = self.attempt(*arguments, timeout_s=timeout_s)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def run_etcdctl(self, member, *arguments):
        options = f"--endpoints https://{self.hosts[member]}:2379 --cacert ca/ca.crt --user root:{self.password}"
        return self.run_program(["etcdctl", *options.split(), *arguments], 30)

    def find_etcd_leader(self):
        for member in self.members:
            result = self.run_etcdctl(member, "endpoint", "status", "-w", "json")
            status = json.loads(result.stdout)[0]["Status"] if result.returncode == 0 else None
            if status and status["header"]["member_id"] == status.get("leader"):
                return member
        return None

    def send_request(self, name, method, path, body=None, timeout_s=10):
        """Returns (HTTP status, parsed JSON or bytes); the status is 0 after a transport error."""
        port = {"headend": 7401, "node": 7412, "gateway": 7420, "etcd": 2379}[name.split("-")[0]]
        connection = http.client.HTTPSConnection(self.hosts[name], port, timeout=timeout_s, context=self.tls_context)
        try:
            payload = body if isinstance(body, (bytes, type(None))) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"} if port == 7401 else {})
            response = connection.getresponse()
            content = response.read()
            is_json = content and "json" in response.getheader("content-type", "")
            return response.status, json.loads(content) if is_json else content
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def get_status(self, headend="headend-1"):
        status, content = self.send_request(headend, "GET", "/v1/status")
        return content if status == 200 else {"groups": [], "nodes": [], "events": [], "headends": []}

    def wait_for_admission(self):
        wait_until(
            lambda: [(group["redundancy"], group["is_admitting"]) for group in self.get_status()["groups"]]
            == [("full", True)] * self.group_count,
            "admitting groups with full redundancy",
            60,
        )


class ClusterWithSeparateEtcdPorts(DeployedCluster):
    """Each head-end uses its own client port of etcd, by which a firewall rule identifies its packets."""

    def write_files(self):
        super().write_files()
        for headend, port in ETCD_PORTS.items():
            path = self.directory / f"{headend}.toml"
            path.write_text(path.read_text().replace(":2379", f":{port}"))

    def build_etcd_command(self, name):
        urls = ",".join(f"https://{self.hosts[name]}:{port}" for port in ETCD_PORTS.values())
        return [*super().build_etcd_command(name), "--listen-client-urls", urls]

    def drop_etcd_packets(self, headend):
        run_command(
            "nft",
            "add table inet fault; add chain inet fault output { type filter hook output priority 0; }; "
            f"add rule inet fault output tcp dport {ETCD_PORTS[headend]} drop",
        )
