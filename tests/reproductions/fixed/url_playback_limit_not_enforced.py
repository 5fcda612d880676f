"""One signed URL exceeds max_playbacks_per_url (16) by stopping its playbacks and then reporting them as paused.

Expected: the URL holds at most 16 reservations. Any of its requests may be refused.
--control: the stopped playbacks are not used again.
"""
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, send_request

with LocalCluster("--spares", 0, "--link-mbit", 100) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 4, 1))
    address, link_path = cluster.gateway_address, cluster.sign_link("film")
    position_paths = []
    for _ in range(200):
        status, content = send_request(address, "POST", link_path + "playbacks", {})
        if status == 200:
            position_paths.append(urljoin(link_path, content["url"]) + "position")
            send_request(address, "POST", position_paths[-1], {"position_s": 0, "state": "stopped"})
        time.sleep(0.02)
    check_setup(position_paths, f"no playback was admitted: {format_response(status, content)}")
    time.sleep(2)
    for path in [] if IS_CONTROL else position_paths:
        send_request(address, "POST", path, {"position_s": 0, "state": "paused"})
    time.sleep(2)
    admitted_count = cluster.get_status()["groups"][0]["admitted_viewers"]
exit_with_result(admitted_count <= 16, "at most 16 reservations for one URL", admitted_count)
