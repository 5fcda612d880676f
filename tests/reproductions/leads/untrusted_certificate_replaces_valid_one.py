"""A running daemon replaces its valid certificate by one that its clients reject.

Trigger: the server's certificate and key are overwritten by those for another host, and then by those of an authority
that is not in `ca_file` yet.
Expected: `stripecast titles` succeeds after each, and the second is served once `ca_file` has its authority.
--control: the first has the right host, and `ca_file` gets the authority first.
"""
import shutil
import ssl
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--with-tls", "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    config = cluster.read_config("headend-0")
    certificate_path, key_path, ca_path = (
        cluster.directory / "config" / config["tls"][key] for key in ("certificate_file", "private_key_file", "ca_file")
    )
    new_directory = cluster.directory / "new-ca"
    cluster.run_cli("certificates", "create-ca", new_directory, check=True)

    def add_authority():
        with open(ca_path, "a") as bundle:
            bundle.write((new_directory / "ca.crt").read_text())

    def install_certificate(directory, host):
        """Returns the exit status of a command after the reload."""
        cluster.run_cli("certificates", "issue", directory, "--name", "renewed", "--host", host, check=True)
        shutil.copyfile(directory / "renewed.key", key_path)
        shutil.copyfile(directory / "renewed.crt", certificate_path)
        time.sleep(4)
        return cluster.run_cli("titles").returncode

    def serves_new_certificate():
        host, port = config["http_listen"].split(":")
        return ssl.get_server_certificate((host, int(port))) in certificate_path.read_text()

    exit_statuses = [install_certificate(ca_path.parent, "127.0.0.1" if IS_CONTROL else "other.example.net")]
    if IS_CONTROL:
        add_authority()
    exit_statuses.append(install_certificate(new_directory, "127.0.0.1"))
    add_authority()
    is_loaded = bool(wait_until(serves_new_certificate, 15))
exit_with_result(
    exit_statuses == [0, 0] and is_loaded,
    "exit_statuses=[0, 0] is_loaded=True",
    f"exit_statuses={exit_statuses} is_loaded={is_loaded}",
)
