"""A slide show with audio has a keyframe and 1 s of motion every 10 s, and a still picture between (B-frames, VFR).

Expected: no video segment is much longer than a GOP.
--page: the page must also start within 30 s at 25 Mbit/s (Selenium). --dash: with DASH. --control: no B-frames.
--large: each transition has about 1.5 MB, as in HD, so the film has about 1.2 Mbit/s.
"""
import re
import sys
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request, wait_until

NOISE, QUALITY = ("noise=alls=30:allf=t,", "-qp 8") if "--large" in sys.argv else ("", "")

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=r=25:d=120:s=320x180 -f lavfi -i anullsrc=d=1200:r=48000:cl=mono"
        f" -vf {NOISE}setpts='(floor(N/25)*10+mod(N,25)/25)/TB' -fps_mode vfr"
        " -c:v libx264 -preset veryfast -pix_fmt yuv420p"
        f" {QUALITY} -g 25 -sc_threshold 0 {'-bf 0' if IS_CONTROL else ''} -c:a aac film.mp4"
    )
    check_setup(*cluster.attempt_ingest(cluster.directory / "film.mp4"))

    def fetch_uri(base_path, uri):
        path = urljoin(base_path, uri)
        status, content = send_request(cluster.gateway_address, "GET", path, timeout_s=15)
        check_setup(status == 200, f"{status=} {uri=}")
        return path, content.decode("latin1") if isinstance(content, bytes) else content

    path, master = fetch_uri(cluster.sign_link("film"), "master.m3u8")
    path, playlist = fetch_uri(path, re.findall(r"^[^#\n].*", master, re.M)[0])
    durations_s = [float(value) for value in re.findall(r"EXTINF:([\d.]+)", playlist)]
    actual = f"segment_count={len(durations_s)} max_segment_s={max(durations_s)}"
    is_playing = True
    if "--page" in sys.argv:
        from page_support import open_page

        with open_page(cluster) as page:
            page.browser.set_network_conditions(offline=False, latency=10, throughput=25e6 / 8)
            page.select_title("film", "dash" if "--dash" in sys.argv else "hls")
            start_time = time.monotonic()
            is_playing = wait_until(lambda: page.evaluate_script("video.currentTime > 0.5"), 30)
            state = page.evaluate_script("[video.currentTime, messages.innerText]")
            actual += f" {is_playing=} wait_s={time.monotonic() - start_time:.1f} {state=}"
exit_with_result(max(durations_s) < 25 and is_playing, "segments of about one GOP (10 s), and a prompt start", actual)
