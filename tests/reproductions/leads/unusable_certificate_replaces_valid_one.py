"""A running daemon replaces its valid certificate by some that every client rejects.

Trigger: the certificate is overwritten by one from the right authority whose extended key usage is only clientAuth.
--dns-address: it has the advertised IP address only as a DNS name. --common-name: only as its common name.
Expected: the daemons keep their certificate, so `stripecast titles` succeeds.
--control: the certificate has serverAuth and the address as an IP name.
"""
import shutil
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command

if IS_CONTROL:
    EXTENSIONS = "subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth\n"
elif "--dns-address" in sys.argv:
    EXTENSIONS = "subjectAltName=DNS:127.0.0.1\n"
elif "--common-name" in sys.argv:
    EXTENSIONS = "extendedKeyUsage=serverAuth\n"
else:
    EXTENSIONS = "subjectAltName=IP:127.0.0.1\nextendedKeyUsage=clientAuth\n"

with LocalCluster("--with-tls", "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    tls = cluster.read_config("headend-0")["tls"]
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / tls[key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    (cluster.directory / "extensions").write_text(EXTENSIONS)
    for arguments in (
        "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout new.key -subj /CN=127.0.0.1 -out request",
        f"x509 -req -in request -CA {ca_path} -CAkey {ca_path.with_suffix('.key')} -extfile extensions -out new.crt",
    ):
        run_command("env", "--chdir", cluster.directory, "openssl", *arguments.split())
    shutil.copyfile(cluster.directory / "new.key", key_path)
    shutil.copyfile(cluster.directory / "new.crt", certificate_path)
    time.sleep(4)
    result = cluster.run_cli("titles", timeout_s=20)
exit_with_result(result.returncode == 0, "exit_status=0", f"exit_status={result.returncode} {result.stderr}")
