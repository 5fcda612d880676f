"""The CLI and a gateway cannot reach a head-end on their own machine with the packaged example configurations.

Trigger: /etc/hosts maps the machine's own name to 127.0.1.1, as Debian's installer and cloud-init write it. A client
encrypts a URL with https:// also on loopback, but a daemon with the default tls.mode answers a loopback peer in clear
text. The same files work with the programs of 0.1.0.
Expected: `stripecast status` succeeds on the head-end's machine, and lists the gateway of that machine as "up".
--control: the name resolves to a non-loopback address of the same machine.
"""
import json
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    enter_private_namespaces,
    exit_with_result,
    run_command,
    wait_until,
)

HOST_NAME, EXTERNAL_ADDRESS = "headend-1.example.net", "192.0.2.1"
CLI_PATH = BINARY_DIRECTORY / "stripecast"


def write_example_config(name):
    """Copies packaging/config/NAME.toml, reduced to one head-end and one etcd member on loopback."""
    text = Path(f"packaging/config/{name}.toml").read_text()
    text = re.sub(r'(?m)^(headends = \["[^"]+").*$', r"\1]", text)
    (directory / f"{name}.toml").write_text(re.sub(r"(?m)^endpoints = .*$", 'endpoints = ["127.0.0.1:2379"]', text))


def start_process(*command):
    processes.append(subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))


def run_status(*options):
    command = [CLI_PATH, "--config", directory / "client.toml", *options, "status", "--json"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def list_gateway_states():
    """Asks through the non-loopback address, which works in both cases."""
    result = run_status("--headend", f"https://{EXTERNAL_ADDRESS}:7401")
    result.check_returncode()
    return [gateway["state"] for gateway in json.loads(result.stdout).get("gateways", [])]


enter_private_namespaces()
run_command("ip", "address", "add", f"{EXTERNAL_ADDRESS}/32", "dev", "lo")
directory, processes = Path(tempfile.mkdtemp(prefix="stripecast-repro-")), []
try:
    host_address = EXTERNAL_ADDRESS if IS_CONTROL else "127.0.1.1"
    (directory / "hosts").write_text(f"127.0.0.1 localhost\n{host_address} {HOST_NAME} headend-1\n")
    run_command("mount", "--bind", directory / "hosts", "/etc/hosts")
    run_command(CLI_PATH, "keys", "generate", "--key-file", directory / "keys.json")
    run_command(CLI_PATH, "certificates", "create-ca", directory)
    for name in ("server", "gateway"):
        run_command(CLI_PATH, "certificates", "issue", directory, "--name", name, "--host", HOST_NAME, EXTERNAL_ADDRESS)
    token = run_command(CLI_PATH, "token", "admin", "--key-file", directory / "keys.json")
    (directory / "admin.token").write_bytes(token)
    for name in ("client", "headend", "gateway"):
        write_example_config(name)
    start_process("etcd", "--data-dir", "etcd")
    for name in ("headend", "gateway"):
        start_process(BINARY_DIRECTORY / f"stripecast-{name}", "--config", f"{name}.toml")
    gateway_states = wait_until(list_gateway_states, 15, interval_s=1) or []
    result = run_status()
finally:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(directory, ignore_errors=True)
exit_with_result(
    result.returncode == 0 and gateway_states == ["up"],
    "exit status 0 from `stripecast status` and gateway_states=['up']",
    f"exit status {result.returncode} and gateway_states={gateway_states} {result.stderr}",
)
