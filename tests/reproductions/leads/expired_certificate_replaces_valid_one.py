"""A running daemon replaces its valid certificate by an expired one, and no client can connect afterwards.

Trigger: an expired certificate with the same key, names and authority is copied over the server's certificate, as when
a renewal or a configuration rollback copies the previous file.
Expected: the daemon "keeps the previous ones if the new files are invalid", so `stripecast titles` succeeds.
--control: the new certificate is valid for 30 days.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, run_command

with LocalCluster("--with-tls", "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    tls = cluster.read_config("headend-0")["tls"]
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / tls[key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    request_path, command = cluster.directory / "request.csr", ["openssl", "x509", "-copy_extensions", "copy"]
    run_command(*command, "-x509toreq", "-in", certificate_path, "-key", key_path, "-out", request_path)
    cluster.run_cli("titles", check=True)
    signing_options = ["-CA", ca_path, "-CAkey", ca_path.with_suffix(".key"), "-days", 30 if IS_CONTROL else -1]
    certificate_path.write_bytes(run_command(*command, "-req", "-in", request_path, *signing_options))
    time.sleep(4)
    result = cluster.run_cli("titles")
exit_with_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode} {result.stderr}")
