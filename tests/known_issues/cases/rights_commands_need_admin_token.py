"""The CLI refuses `titles revoke-streams` to a `backend` token and `titles window` to an `ingest` token.

Promise (`backend` revokes streams) and docs/openapi.yaml, which gives these two routes to those roles.
Trigger: each command runs with the token of its route's role. With --control, both run with an `admin` token.
Expected: exit status 0.
"""

import subprocess

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.support.programs import PROGRAM_DIRECTORY

COMMANDS = {"backend": ["revoke-streams", "film"], "ingest": ["window", "film", "--until", "none"]}

with AccountCluster("--group-size", 5, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 4, 0.2, 1))
    errors = []
    for role, arguments in COMMANDS.items():
        token_path = cluster.directory / "role.token"
        token_path.write_text(cluster.run_cli("token", "admin" if IS_CONTROL else role, check=True).stdout)
        options = ["--headend", f"http://{cluster.headend_addresses[0]}", "--token-file", token_path]
        command = [PROGRAM_DIRECTORY / "stripecast", *options, "titles", *arguments]
        if (result := subprocess.run(command, capture_output=True, text=True, timeout=60)).returncode:
            errors.append(f"{arguments[0]}: {result.stderr}")
    exit_with_result(not errors, "exit status 0 twice", "; ".join(errors) or "that")
