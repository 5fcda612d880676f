"""VLC must start a title with a subtitle track at a later time (--start-time) over HLS. Needs vlc-bin, vlc-plugin-base.

No subtitle is selected. Expected: frames within 20 s of a start at 200 s.
--control: the title has no subtitles.
--segmented: a second control, in which a proxy divides the same cues into WebVTT segments of 6 s.
"""
import http.server
import re
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, wait_until

DURATION_S, CUE_INTERVAL_S, FRAME_LENGTH = 300, 6, 160 * 90 * 3 // 2


class SegmentingProxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        segment = re.search(r"(\d+)\.vtt$", self.path)
        path = re.sub(r"\d+\.vtt$", "cues.vtt", self.path)
        status, content = send_request(cluster.gateway_address, "GET", path)
        if segment:
            header, *cues = content.split(b"\n\n")
            content = header + b"\n\n" + cues[int(segment[1])] + b"\n\n"
        elif b"cues.vtt" in content:
            entries = "".join(f"#EXTINF:{CUE_INTERVAL_S},\n{index}.vtt\n" for index in range(cue_count))
            content = re.sub(rb"#EXTINF.*\ncues.vtt\n", entries.encode(), content)
            content = re.sub(rb"TARGETDURATION:\d+", b"TARGETDURATION:%d" % CUE_INTERVAL_S, content)
        self.send_response(status)
        self.send_header("content-length", len(content))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_):
        pass


def format_time(seconds):
    return f"00:{seconds // 60:02}:{seconds % 60:02},000"


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, tempfile.TemporaryDirectory() as output_directory:
    film = cluster.encode_test_pattern("film.mp4", DURATION_S, "-preset ultrafast -pix_fmt yuv420p -s 160x90")
    cue_count = DURATION_S // CUE_INTERVAL_S
    if not IS_CONTROL:
        cue_times = [(index * CUE_INTERVAL_S + 1, index * CUE_INTERVAL_S + 4) for index in range(cue_count)]
        film.with_name("film.en.srt").write_text(
            "".join(f"{start}\n{format_time(start)} --> {format_time(end)}\nText\n\n" for start, end in cue_times)
        )
    cluster.ingest_title("film", film)
    url = cluster.run_cli("url", "film", check=True).stdout.strip()
    if "--segmented" in sys.argv:
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), SegmentingProxy)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = url.replace(cluster.gateway_address, f"127.0.0.1:{proxy.server_port}")
    Path(output_directory).chmod(0o777)  # VLC runs only as an unprivileged user.
    frame_path = Path(output_directory, "frames.yuv")
    command = ["vlc", "-I", "dummy", "--vout", "yuv", "--yuv-file", frame_path, "--aout", "adummy"]
    cluster.children.append(
        subprocess.Popen(
            [*command, "--start-time", "200", url],
            user=65534,
            env={"HOME": output_directory, "PATH": "/usr/bin"},
            stdin=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )

    def count_frames():
        return frame_path.stat().st_size // FRAME_LENGTH if frame_path.exists() else 0

    wait_until(lambda: count_frames() >= 50, 20)
    frame_count = count_frames()
exit_with_result(frame_count >= 50, "50 frames within 20 s", f"frame_count={frame_count}")
