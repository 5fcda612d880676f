"""`--check` exits 0 for configuration files with which the daemon refuses to start.

Trigger: a misspelled value of a key with a fixed set of values, or a missing required key.
Expected: `--check` exits 1 for each file with which the daemon exits 1 for that reason.
--control: the mistake is a number out of range.
"""
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, check_setup, enter_private_namespaces, exit_with_result
from local_cluster import log_message, run_command

NODE_CONFIG, HEADEND_CONFIG = 'name = "a"\nheadends = ["127.0.0.1:7400"]\n', 'name = "a"\n'
MISTAKES = {
    "log_level": ("headend", HEADEND_CONFIG + 'log_level = "INFO"'),
    "tls.mode": ("headend", HEADEND_CONFIG + 'tls.mode = "on"'),
    "catalog.mirrors": ("headend", HEADEND_CONFIG + 'catalog.mirrors = "none"'),
    "admission.reconstruction": ("headend", HEADEND_CONFIG + 'admission.reconstruction = "chain"'),
    "no name": ("headend", ""),
    "no data_directory": ("node", NODE_CONFIG),
}
CONTROL_MISTAKES = {"group_size": ("headend", HEADEND_CONFIG + "group_size = 2")}

enter_private_namespaces()
accepted_mistakes = []
with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
    run_command(BINARY_DIRECTORY / "stripecast", "keys", "generate", "--key-file", Path(directory, "keys.json"))
    for mistake, (kind, text) in (CONTROL_MISTAKES if IS_CONTROL else MISTAKES).items():
        Path(directory, "daemon.toml").write_text(text)
        command = [BINARY_DIRECTORY / f"stripecast-{kind}", "--config", Path(directory, "daemon.toml")]
        start = subprocess.run(command, capture_output=True, text=True, timeout=20)
        check_setup(start.returncode == 1, f"the daemon exits with status {start.returncode} for {mistake}")
        check = subprocess.run([*command, "--check"], capture_output=True, text=True, timeout=20)
        log_message(f"{mistake}: --check exits {check.returncode}; the start fails with {start.stderr.strip()}")
        if check.returncode == 0:
            accepted_mistakes.append(mistake)
exit_with_result(not accepted_mistakes, "--check to refuse every file", f"accepted_mistakes={accepted_mistakes}")
