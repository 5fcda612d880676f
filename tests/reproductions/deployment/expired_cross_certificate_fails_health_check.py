"""A gateway whose certificate every client accepts must stay healthy.

Trigger: the gateway has a certificate of a public authority, and `ca_file` is the cluster's authority, as in the
packaged gateway.toml. The public authority's bundle ends with a cross-certificate from an older root, which has
expired.
Expected: /healthz answers 200, because a client that trusts the current root ignores the cross-certificate.
--control: the cross-certificate is still valid.
"""
import ssl
import time

from deployment_support import DeployedCluster
from local_cluster import IS_CONTROL, check_setup, enter_private_namespaces, exit_with_result, format_response

CA_EXTENSIONS = "basicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign\n"


def run_openssl(cluster, arguments):
    result = cluster.run_program(["openssl", *arguments.split()], 30)
    check_setup(result.returncode == 0, f"openssl {arguments}: {result.stderr}")
    return result.stdout


def issue_certificate(cluster, subject, issuer, validity_days, extensions=CA_EXTENSIONS):
    """Returns the PEM certificate. The first call for `subject` also writes its key and certificate files."""
    is_new = not (cluster.directory / f"{subject}.key").exists()
    if is_new:
        key_options = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {subject}.key"
        run_openssl(cluster, f"req -new {key_options} -subj /CN={subject} -out {subject}.csr")
    (cluster.directory / "extensions.cnf").write_text(extensions)
    signer = f"-signkey {subject}.key" if issuer == subject else f"-CA {issuer}.crt -CAkey {issuer}.key"
    certificate = run_openssl(
        cluster, f"x509 -req -in {subject}.csr {signer} -days {validity_days} -extfile extensions.cnf"
    )
    if is_new:
        (cluster.directory / f"{subject}.crt").write_text(certificate)
    return certificate


enter_private_namespaces()
with DeployedCluster(headend_count=1, spare_count=0) as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 6, 0.2), check=True)
    for root in ("old-root", "current-root"):
        issue_certificate(cluster, root, root, 3650)
    cross_certificate = issue_certificate(cluster, "current-root", "old-root", 365 if IS_CONTROL else 0)
    intermediate = issue_certificate(cluster, "intermediate", "current-root", 1000)
    leaf = issue_certificate(cluster, "video", "intermediate", 90, f"subjectAltName=IP:{cluster.hosts['gateway-1']}\n")
    (cluster.directory / "ca/gateway-1.key").write_text((cluster.directory / "video.key").read_text())
    (cluster.directory / "ca/gateway-1.crt").write_text(leaf + intermediate + cross_certificate)
    link = cluster.send_request("headend-1", "POST", "/v1/urls", {"title": "film"})[1]
    time.sleep(5)
    cluster.tls_context = ssl.create_default_context(cafile=cluster.directory / "current-root.crt")
    playback = cluster.send_request("gateway-1", "GET", link["hls_path"])
    check_setup(playback[0] == 200, f"playback with certificate verification: {format_response(*playback)}")
    health = cluster.send_request("gateway-1", "GET", "/healthz")
exit_with_result(health[0] == 200, "HTTP 200 from /healthz over a verified TLS connection", format_response(*health))
