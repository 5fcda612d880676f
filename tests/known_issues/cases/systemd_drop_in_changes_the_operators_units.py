"""The package's drop-in overrides an operator's own stripecast-backup.service, which then cannot write its backup.

Promise (docs/backup.md): `stripecast backup /mnt/backup` can be scheduled. No page reserves the prefix
"stripecast-".
Trigger: the operator names the timer's service stripecast-backup.service. systemd.unit(5) applies
stripecast-.service.d/common.conf to it, and a drop-in takes precedence over the unit's file. ProtectSystem=strict
makes /mnt/backup read-only, and Restart=on-failure without a start limit repeats each failed backup every second.
Expected: the unit keeps Type=oneshot, Restart=no and ProtectSystem=no. `systemd-analyze verify` shows the settings.
--control: the unit is named library-backup.service.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.programs import PROGRAM_DIRECTORY

UNIT_NAME = "library-backup.service" if IS_CONTROL else "stripecast-backup.service"
EXPECTED_SETTINGS = {"Type": "oneshot", "Restart": "no", "ProtectSystem": "no"}
with tempfile.TemporaryDirectory() as unit_directory:
    shutil.copytree("packaging/systemd", unit_directory, dirs_exist_ok=True)
    command = f"{PROGRAM_DIRECTORY}/stripecast backup /mnt/backup --keep 14"
    Path(unit_directory, UNIT_NAME).write_text(f"[Service]\nType=oneshot\nExecStart={command}\n")
    environment = os.environ | {"SYSTEMD_LOG_LEVEL": "debug", "SYSTEMD_UNIT_PATH": f"{unit_directory}:"}
    result = subprocess.run(
        ["systemd-analyze", "verify", "--man=no", UNIT_NAME], env=environment, capture_output=True, text=True
    )
settings = dict(
    re.findall(rf"^\s+({'|'.join(EXPECTED_SETTINGS)}): (\S+)$", result.stdout + result.stderr, re.MULTILINE)
)
check_setup(settings.keys() == EXPECTED_SETTINGS.keys(), f"systemd-analyze has printed only {settings}")
exit_with_result(settings == EXPECTED_SETTINGS, EXPECTED_SETTINGS, settings)
