"""While etcd refuses writes, running head-ends must stay `up`, and must keep their groups when it recovers.

Trigger: etcd reaches its space quota for 15 s, so it serves reads and refuses writes. The alarm is then disarmed.
Expected: /v1/status lists every head-end as `up`, and no group changes its term.
--control: the same keys are written under the default quota.
"""
import time

from deployment_support import DeployedCluster
from local_cluster import IS_CONTROL, check_setup, enter_private_namespaces, exit_with_result, log_message

QUOTA_BYTES, VALUE_LENGTH, MAX_KEY_COUNT = 1 << 20, 100_000, 15


def list_terms(cluster):
    return [group["term"] for group in cluster.get_status()["groups"]]


def run_required_etcdctl(cluster, member, *arguments):
    result = cluster.run_etcdctl(member, *arguments)
    check_setup(result.returncode == 0, f"etcdctl {arguments}: {result.stderr}")
    return result.stdout


enter_private_namespaces()
with DeployedCluster(
    3, spare_count=0, etcd_flags=[] if IS_CONTROL else [f"--quota-backend-bytes={QUOTA_BYTES}"]
) as cluster:
    time.sleep(5)
    initial_terms = list_terms(cluster)
    for index in range(MAX_KEY_COUNT):
        if cluster.run_etcdctl("etcd-1", "put", f"padding-{index}", "x" * VALUE_LENGTH).returncode:
            break
    has_alarm = "NOSPACE" in run_required_etcdctl(cluster, "etcd-1", "alarm", "list")
    check_setup(has_alarm != IS_CONTROL, f"has_alarm={has_alarm}")
    time.sleep(15)
    states = [headend["state"] for headend in cluster.get_status()["headends"]]
    status = cluster.run_cli("status")
    log_message(f"`stripecast status` mentions etcd: {'etcd' in status.stdout + status.stderr}")

    deletion = run_required_etcdctl(cluster, "etcd-1", "del", "--prefix", "padding-", "-w", "fields")
    revision = deletion.split('"Revision" : ')[1].split()[0]
    run_required_etcdctl(cluster, "etcd-1", "compact", "--physical", revision)
    for member in cluster.members:
        run_required_etcdctl(cluster, member, "defrag")
    run_required_etcdctl(cluster, "etcd-1", "alarm", "disarm")
    time.sleep(8)
    check_setup(cluster.get_status()["is_metadata_available"], "etcd has not recovered")
    owner_change_count = sum(list_terms(cluster)) - sum(initial_terms)
exit_with_result(
    "down" not in states and owner_change_count == 0,
    "no running head-end listed as down, and no change of owner",
    f"states={states}, owner_change_count={owner_change_count}",
)
