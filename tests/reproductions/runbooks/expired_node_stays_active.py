"""A node whose certificate has expired stays `active`, so maintenance of another node is granted and viewers cannot
play.

node-1 gets a certificate that expires 6 s later. Its open connections to peers and head-ends continue, but no new
viewer can connect. The operator then restarts node-2 as in the upgrade runbook.
Expected: the maintenance is refused, or a viewer plays while node-2 is down.
--control: the new certificate lasts an hour.
"""
import time

from deployment_support import DeployedCluster
from local_cluster import IS_CONTROL, check_setup, enter_private_namespaces, exit_with_result, log_message, run_command

AUTHORITY_CONFIG = """[ca]
default_ca=test
[test]
database=index.txt
serial=serial
new_certs_dir=.
default_md=sha256
policy=policy
copy_extensions=copy
[policy]
organizationalUnitName=optional
"""


def replace_certificate(name, validity_s):
    for file_name, content in (("index.txt", ""), ("serial", "1000\n"), ("ca.cnf", AUTHORITY_CONFIG)):
        (cluster.directory / file_name).write_text(content)
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_s))
    for arguments in (
        f"req -new -key ca/{name}.key -subj /OU={name} -addext subjectAltName=IP:{cluster.hosts[name]} -out new.csr",
        f"ca -batch -notext -config ca.cnf -cert ca/ca.crt -keyfile ca/ca.key -enddate {end_date} -in new.csr "
        f"-out ca/{name}.crt",
    ):
        run_command("env", "--chdir", cluster.directory, "openssl", *arguments.split())


enter_private_namespaces()
with DeployedCluster(group_size=5, headend_settings="spare_delay_s = 3") as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.ts", 20, 0.3), check=True)
    replace_certificate("node-1", 3600 if IS_CONTROL else 6)
    time.sleep(20)
    health = cluster.send_request("node-1", "GET", "/healthz")
    check_setup(IS_CONTROL or "expired" in str(health), f"node-1 has an expired certificate: {health}")
    status = cluster.get_status()
    log_message([(node["name"], node["state"]) for node in status["nodes"]], status["groups"][0]["redundancy"])
    is_granted = cluster.run_cli("nodes", "maintenance", "node-2").returncode == 0
    if is_granted:
        cluster.kill_processes("node-2")
    time.sleep(2)
    result = cluster.run_cli("play", "film", "-o", "played.ts", timeout_s=30)
exit_with_result(
    result.returncode == 0,
    "a complete playback",
    f"is_granted={is_granted} exit_status={result.returncode} {result.stderr}",
)
