"""Chromium's decoder fails after a seek in H.264 with open GOPs and B-frame pyramids.

Expected: the film plays on after a seek. --control: it has no pyramids.
--file-server: the page's hls.js plays FFmpeg's HLS package of the film from a file server, which fails too.
"""
import functools
import http.server
import re
import sys
import threading

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request
from page_support import open_page

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = f"-g 50 -sc_threshold 0 -bf 3 -x264-params open-gop=1:b-adapt=0:b-pyramid={0 if IS_CONTROL else 2}"
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=40:s=160x90 -c:v libx264 {options} film.mp4")
    cluster.ingest_title("film", cluster.directory / "film.mp4")
    with open_page(cluster) as page:
        if "--file-server" in sys.argv:
            cluster.run_ffmpeg("-i film.mp4 -c copy -hls_playlist_type vod -hls_segment_type fmp4 film.m3u8")
            script_name = re.search(r'src="([^"]*hls[^"]*)"', page.browser.page_source)[1]
            script = send_request(cluster.gateway_address, "GET", f"/player/{script_name}")[1]
            (cluster.directory / "hls.js").write_bytes(script)
            (cluster.directory / "index.html").write_text(
                "<video id=video autoplay></video><script src=hls.js></script><script>"
                "const hls = new Hls({maxBufferLength: 3.75, maxMaxBufferLength: 3.75});"
                "hls.loadSource('film.m3u8'); hls.attachMedia(video)</script>"
            )
            handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=cluster.directory)
            server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            page.browser.get(f"http://127.0.0.1:{server.server_port}/")
        else:
            page.select_title("film")
        page.wait_for_condition("video.currentTime > 0.2")
        page.evaluate_script("video.addEventListener('error', () => (window.decodeError ??= video.error.message))")
        page.evaluate_script("video.currentTime = 17")
        page.wait_for_condition("window.decodeError || video.currentTime > 18")
        error = page.evaluate_script("window.decodeError")
exit_with_result(error is None, "no error", error)
