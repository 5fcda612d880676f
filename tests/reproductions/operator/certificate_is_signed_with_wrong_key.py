"""`certificates issue` writes a certificate that no client accepts, and exits 0, if ca.crt does not start with
ca.key's.

Trigger: during a change of authority, the new authority's ca.crt is the bundle of the old and the new certificate.
Expected: the issued certificate verifies against that bundle, or the command fails.
--control: the new certificate is first in the bundle.
"""
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, exit_with_result, run_command

cli = BINARY_DIRECTORY / "stripecast"
with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
    old, new = Path(directory) / "old", Path(directory) / "new"
    for authority in (old, new):
        run_command(cli, "certificates", "create-ca", authority)
    bundle = "".join((authority / "ca.crt").read_text() for authority in ((new, old) if IS_CONTROL else (old, new)))
    (new / "ca.crt").write_text(bundle)
    issue = subprocess.run(
        [cli, "certificates", "issue", new, "--name", "storage-1", "--host", "storage-1.example.net"]
    )
    verification = subprocess.run(
        ["openssl", "verify", "-CAfile", new / "ca.crt", new / "storage-1.crt"], capture_output=True, text=True
    )
exit_with_result(
    issue.returncode != 0 or verification.returncode == 0,
    "a valid certificate or a failure",
    f"exit_status={issue.returncode} verification={(verification.stderr or 'OK')[:90]}",
)
