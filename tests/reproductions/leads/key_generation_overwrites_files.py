"""`keys generate` overwrites gateway-keys.json, and `certificates create-ca` overwrites ca.crt.

Trigger: the bootstrap commands run in a directory that has only the files of a gateway: gateway-keys.json without
keys.json, and ca.crt without ca.key, which docs/security.md says to keep off the servers.
Expected: "Key files and private keys ... are never overwritten", so both files keep their content.
--control: keys.json and ca.key are in the directory too.
"""
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, exit_with_result, run_command

with tempfile.TemporaryDirectory() as directory_name:
    directory, cli_path = Path(directory_name), BINARY_DIRECTORY / "stripecast"
    commands = [
        [cli_path, "keys", "generate", "--key-file", directory / "keys.json"],
        [cli_path, "certificates", "create-ca", directory],
    ]
    for command in commands:
        run_command(*command)
    contents = {name: (directory / name).read_bytes() for name in ("gateway-keys.json", "ca.crt")}
    if not IS_CONTROL:
        (directory / "keys.json").unlink()
        (directory / "ca.key").unlink()
    statuses = [subprocess.run(command, capture_output=True).returncode for command in commands]
    changed_files = [name for name, content in contents.items() if (directory / name).read_bytes() != content]
exit_with_result(not changed_files, "changed_files=[]", f"changed_files={changed_files} and exit statuses {statuses}")
