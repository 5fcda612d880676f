"""A spare that may not take the dead slot keeps `StripecastNoSpare` silent, although no rebuild can start.

The only spare shares a failure domain with slot 0, as a second disk of that host or rack does. node-1 dies.
Expected: either a rebuild starts, or stripecast_cluster_groups_without_spare is 1 and `has_spare` is false.
--control: the spare has its own failure domain.
"""
import re
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request, wait_until
from storage_support import get_node, get_redundancy

with LocalCluster("--gateways", 0, "--set", "headend.spare_delay_s=3") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 20, 0.2, 1))
    if not IS_CONTROL:
        domain, path = get_node(cluster, "node-0")["failure_domain"], cluster.directory / "config/node-8.toml"
        cluster.kill_processes("node-8")
        path.write_text(re.sub(r"(?m)^failure_domain\b.*", f'failure_domain = "{domain}"', path.read_text()))
        cluster.start_processes("node-8")
        wait_until(lambda: get_node(cluster, "node-8")["failure_domain"] == domain, 20, "the spare's new domain")
    cluster.kill_processes("node-1")
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == "full", 15)
    [group] = cluster.get_status()["groups"]
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    gauge = re.search(r"(?m)^stripecast_cluster_groups_without_spare (\S+)", metrics)[1]
    log_message("nodes replace:", cluster.run_cli("nodes", "replace", "node-1").stderr)
exit_with_result(
    group["redundancy"] == "full" or (float(gauge) == 1 and not group["has_spare"]),
    "a rebuild, or groups_without_spare=1",
    f"redundancy={group['redundancy']}, has_spare={group['has_spare']}, groups_without_spare={gauge}",
)
