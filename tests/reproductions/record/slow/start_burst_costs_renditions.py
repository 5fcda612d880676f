"""A burst of starts on a nearly idle group leaves some playbacks without their higher rendition for the whole film.

The cluster runs on one core, so that 300 starts exceed the limit on the CPU time for handshakes. Refused players retry.
Expected: each playback lists both renditions, since the group has the capacity for all 300 in the higher one.
--control: the starts are 0.1 s apart.
"""
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, parse_playlist_uris, send_request

PLAYER_COUNT, refusals = 300, []
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])


def count_variants(index):
    time.sleep(0.1 * index * IS_CONTROL)
    for _ in range(40):
        status, content = send_request(cluster.gateway_address, "POST", links[index] + "playbacks", {})
        if status == 200:
            path = urljoin(links[index], content["url"]) + "master.m3u8"
            return len(parse_playlist_uris(send_request(cluster.gateway_address, "GET", path)[1]))
        refusals.append(content)
        time.sleep(content["error"].get("retry_after_s", 1))
    check_setup(False, content)


with LocalCluster("--spares", 0, "--headends", 2) as cluster:
    cluster.ingest_title(
        "film", cluster.generate_film("low.mp4", 40, 0.1, 1), cluster.generate_film("high.mp4", 40, 0.2, 1)
    )
    time.sleep(2)
    # The gateway uses a head-end that does not own the group, as most do in a cluster with several.
    owner_index = int(cluster.get_status()["groups"][0]["owner"].removeprefix("headend-"))
    config_path, url = (
        cluster.directory / "config/gateway-0.toml",
        f"http://{cluster.headend_addresses[1 - owner_index]}",
    )
    config_path.write_text(re.sub(r"(?ms)^headends = \[.*?\]", f'headends = ["{url}"]', config_path.read_text()))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    links = [cluster.sign_link("film") for _ in range(PLAYER_COUNT)]
    time.sleep(3)
    with ThreadPoolExecutor(PLAYER_COUNT) as executor:
        variant_counts = list(executor.map(count_variants, range(PLAYER_COUNT)))
    utilization = cluster.get_status()["groups"][0]["utilization"]
exit_with_result(
    set(variant_counts) == {2},
    "2 variants in each playback",
    f"{variant_counts.count(1)} of {PLAYER_COUNT} playbacks with 1 variant, at utilization={utilization:.2f}",
)
