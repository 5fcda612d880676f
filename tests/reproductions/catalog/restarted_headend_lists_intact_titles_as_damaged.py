"""`titles --damaged` lists intact titles just after a head-end has started.

Both head-ends are killed, and one is started again while the command runs. All nodes stay healthy.
Expected: the command lists no title.
--control: the command runs 5 s after the start.
"""
import json
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    wait_until(lambda: len({group["owner"] for group in cluster.get_status()["groups"]}) == 2, 20, "two owners")
    cluster.kill_processes("headend-0", "headend-1")
    cluster.start_processes("headend-0")
    time.sleep(5 if IS_CONTROL else 0)
    output = cluster.run_cli("titles", "--damaged", "--json", check=True).stdout
damaged_titles = [title["name"] for title in json.loads(output)]
exit_with_result(not damaged_titles, "damaged_titles=[]", f"damaged_titles={damaged_titles}")
