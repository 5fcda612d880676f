"""The gauge behind the alert StripecastTitlesDamaged is 0 while a listed title has lost a whole rendition.

Trigger: `groups rebalance` moves one of a title's two renditions to a new group, which is later lost and abandoned.
Expected: stripecast_catalog_damaged_titles and `catalog summary` count what `titles --damaged` lists.
--control: the lost group is not abandoned.
"""
import json
import re
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, wait_until

with LocalCluster("--group-size", 4, "--spares", 4, "--gateways", 0) as cluster:
    cluster.ingest_two_renditions("film", 20)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "rebalance", "--wait", check=True)
    wait_until(lambda: sum(cluster.count_replicas().values()) == 2, 20, "end of the move")
    cluster.kill_processes(*cluster.list_group_nodes(1))
    if not IS_CONTROL:
        arguments = ("groups", "abandon", 1, "--accept-data-loss")
        wait_until(lambda: cluster.run_cli(*arguments).returncode == 0, 40, "abandon", 1)
    time.sleep(10)
    listed_count = len(json.loads(cluster.run_cli("titles", "--damaged", "--json", check=True).stdout))
    summary_count = cluster.call_api("GET", "/v1/catalog")[1]["damaged_title_count"]
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    gauge = int(re.search(r"(?m)^stripecast_catalog_damaged_titles (\d+)", metrics)[1])
exit_with_result(
    gauge == summary_count == listed_count,
    f"a count of {listed_count}, as `titles --damaged` lists",
    f"gauge={gauge} summary_count={summary_count}",
)
