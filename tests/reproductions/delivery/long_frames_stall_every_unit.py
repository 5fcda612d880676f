"""A viewer plays a slide show with one frame every 8 s, on a downlink of twice the title's bitrate. No fault.

The frames have about equal lengths, so the downlink carries the largest unit at almost twice real time.
Expected: no stall in 30 s.
--control: the title has one frame every 2 s, and the downlink is again twice its bitrate.
"""
import time

from delivery_support import TimedPlayer, ViewerNetwork, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result

DURATION_S, FRAME_DURATION_S = 48, 2 if IS_CONTROL else 8

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 3) as cluster:
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=size=1280x720:rate=1/{FRAME_DURATION_S}:duration={DURATION_S},noise=alls=20:allf=t"
        " -c:v libx264 -preset ultrafast -qp 26 -g 1 -pix_fmt yuv420p slides.mp4"
    )
    film = cluster.directory / "slides.mp4"
    cluster.ingest_title("slides", film)
    downlink_mbit = 2 * film.stat().st_size * 8e-6 / DURATION_S
    player = TimedPlayer(cluster, "slides", group_id=network.add_path(downlink_mbit))
    player.wait_for_event("unit")
    time.sleep(30)
    failed_count, summary = summarize_stalls([player])
exit_with_result(failed_count == 0, f"no stall on a downlink of {downlink_mbit:.1f} Mbit/s", summary)
