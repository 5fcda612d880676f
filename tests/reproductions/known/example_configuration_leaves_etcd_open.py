"""A head-end with the packaged example configuration runs without any warning while its etcd accepts anonymous writes.

Only the example's host names are changed. The script starts its own etcd in a private network namespace.
Expected: the head-end refuses to start or warns about the missing password, or etcd refuses an anonymous deletion.
--control: the example's `password` line is uncommented and given a value.
"""
import re
import secrets
import subprocess
import tempfile
import time
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import run_command, send_request, wait_until

enter_private_namespaces()
config = Path("packaging/config/headend.toml").read_text().replace("headend-1.example.net", "127.0.0.1")
config = re.sub(r"(?m)^endpoints = .*", 'endpoints = ["127.0.0.1:2379"]', config)
if IS_CONTROL:
    config = re.sub(r"(?m)^#? ?password = .*", f'password = "{secrets.token_hex(16)}"', config)
with tempfile.TemporaryDirectory() as directory_name:
    directory, processes = Path(directory_name), []
    (directory / "headend.toml").write_text(config)
    for arguments in (
        "keys generate --key-file keys.json",
        "certificates create-ca .",
        "certificates issue . --name server --host 127.0.0.1",
    ):
        run_command("env", "--chdir", directory, BINARY_DIRECTORY / "stripecast", *arguments.split())
    try:
        url_options = [f"--{name}-client-urls=http://127.0.0.1:2379" for name in ("listen", "advertise")]
        processes.append(subprocess.Popen(["etcd", *url_options], cwd=directory, stderr=subprocess.DEVNULL))
        wait_until(lambda: send_request("127.0.0.1:2379", "GET", "/health")[0] == 200, 30, "start of etcd")
        with open(directory / "headend.log", "w") as log_file:
            command = [BINARY_DIRECTORY / "stripecast-headend", "--config", directory / "headend.toml"]
            processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        time.sleep(10)
        command = "etcdctl --endpoints http://127.0.0.1:2379 del --prefix /stripecast/"
        deletion = subprocess.run(command.split(), capture_output=True, text=True)
        log_text, is_running = (directory / "headend.log").read_text(), processes[1].poll() is None
    finally:
        for process in processes:
            process.kill()
            process.wait()
print(log_text)
messages = re.findall(r"(?im)^.*(?:password|authenticat).*$", log_text)
check_setup(messages or (is_running and deletion.stdout.strip() != "0"), "the head-end has not written to etcd")
exit_with_result(
    bool(messages) or deletion.returncode != 0,
    "a refused anonymous deletion, or a message about the password",
    ("a refusal" if deletion.returncode else f"deleted_key_count={deletion.stdout.strip()}")
    + f" and messages={messages}",
)
