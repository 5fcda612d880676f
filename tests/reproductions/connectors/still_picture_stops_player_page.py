"""The player page stops for good inside a still picture of a film with a variable frame rate and B-frames.

The film has no frame from 5 s to 25 s, as in a screen recording or after FFmpeg's mpdecimate, and x264's default GOP.
Expected: the page plays past 26 s. --control: the film has no B-frames. --dash: the page uses DASH.
--file-server: the page's hls.js, with the page's buffer size, plays FFmpeg's HLS package of the film from a file
server.
"""
import functools
import http.server
import sys
import threading

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, re, send_request, wait_until
from page_support import open_page

VIDEO = "document.querySelector('video')"

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    encoder = f"-c:v libx264 -preset veryfast -bf {0 if IS_CONTROL else 3}"
    film = cluster.encode_test_pattern("film.mp4", 40, f"-vf select='lt(t,5)+gt(t,25)' -fps_mode vfr {encoder}")
    cluster.ingest_title("film", film)
    with open_page(cluster) as page:
        if "--file-server" in sys.argv:
            cluster.run_ffmpeg(
                "-i film.mp4 -c copy -hls_time 2 -hls_playlist_type vod -hls_segment_type fmp4 film.m3u8"
            )
            script_name = re.search(r'src="([^"]*hls[^"]*)"', page.browser.page_source)[1]
            script = send_request(cluster.gateway_address, "GET", f"/player/{script_name}")[1]
            (cluster.directory / "hls.js").write_bytes(script)
            (cluster.directory / "index.html").write_text(
                "<video autoplay></video><script src=hls.js></script><script>"
                "const hls = new Hls({maxBufferLength: 3.75, maxMaxBufferLength: 3.75});"
                f"hls.loadSource('film.m3u8'); hls.attachMedia({VIDEO})</script>"
            )
            handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=cluster.directory)
            server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            page.browser.get(f"http://127.0.0.1:{server.server_port}/")
        else:
            page.select_title("film", "dash" if "--dash" in sys.argv else "hls")
        has_continued = wait_until(lambda: page.evaluate_script(f"{VIDEO}.currentTime > 26"), 40)
        result = page.evaluate_script(f"[{VIDEO}.currentTime, document.body.innerText.slice(0, 90)]")
exit_with_result(has_continued, "a time above 26 s", result)
