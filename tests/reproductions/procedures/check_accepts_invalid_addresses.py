"""`--check` still accepts values with which a daemon refuses to start, or can never work (operations 12).

Expected: `--check` exits 1 for each mistake.
--control: the files have no mistake, and `--check` must exit 0.
"""
import subprocess
import tempfile

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, exit_with_result

VALID_SETTINGS = {
    "node": {"name": '"a"', "data_directory": '"data"', "headends": '["127.0.0.1:7400"]'},
    "headend": {"name": '"a"'},
    "gateway": {"headends": '["127.0.0.1:7401"]'},
}
MISTAKES = [
    ("node", "listen", '":7410"'),  # The start exits 1 for the first five.
    ("node", "listen", '"127.0.0.1"'),
    ("node", "viewer_listen", '"127.0.0.1:74110"'),
    ("headend", "http_listen", '"7401"'),
    ("gateway", "name", '"Gateway 1"'),
    ("node", "headends", '["127.0.0.1"]'),  # The node never joins.
    ("node", "viewer_advertise_host", '"127.0.0.1:7411"'),  # The node is `active`, but no viewer can connect.
    ("node", "link_mbit", "0"),  # Its group admits no one.
]
unexpected = []
for kind, key, value in MISTAKES:
    settings = VALID_SETTINGS[kind] | ({} if IS_CONTROL else {key: value})
    with tempfile.NamedTemporaryFile("w", suffix=".toml", buffering=1) as config_file:
        config_file.write("".join(f"{name} = {text}\n" for name, text in settings.items()))
        command = [BINARY_DIRECTORY / f"stripecast-{kind}", "--config", config_file.name, "--check"]
        if subprocess.run(command, capture_output=True).returncode != (0 if IS_CONTROL else 1):
            unexpected.append(f"{kind}: {key} = {value}")
exit_with_result(not unexpected, "no accepted mistake", unexpected)
