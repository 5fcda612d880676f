"""A player that pauses within the last 400 kB of a segment loses the rest of it after about 6 minutes.

Promise (journal/bugs/gateway-pause-truncates-segment.md): "A download may stay unread for 12 h", because
FFmpeg-based players take a truncated segment for the end of the title.
Trigger: a client reads 32 kB of a segment of 375 kB and pauses. The rest fits in the gateway's socket, so the
gateway closes the connection as idle after 60 s, and Linux discards an orphaned socket once its probe interval has
reached tcp_rto_max_ms. The script sets that to 2 s in a private network namespace, so that a pause of 80 s
suffices. With --default-timers it keeps the default, and pauses for 7 minutes. The control has a segment of 2 MB,
whose end is still in the gateway's memory.
Expected: after the pause, the client gets the whole segment.
"""

import http.client
import sys
import time
from pathlib import Path

from tests.known_issues.support.edge_support import LinkPlayback, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
)

enter_private_namespaces()
has_default_timers = "--default-timers" in sys.argv
if not has_default_timers:
    Path("/proc/sys/net/ipv4/tcp_rto_max_ms").write_text("2000")  # Needs Linux 6.15.

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 8 if IS_CONTROL else 1.5, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film"))
    segment_path = playback.list_segments(playback.list_playlists()[0][0])[2]
    segment = playback.fetch_body(segment_path)
    connection = http.client.HTTPConnection(cluster.gateway_address, timeout=20)
    connection.request("GET", segment_path)
    response = connection.getresponse()
    check_setup(response.status == 200, f"HTTP {response.status}")
    content, error = response.read(32_000), None
    time.sleep(420 if has_default_timers else 80)
    try:
        while part := response.read(4096):
            content += part
    except (OSError, http.client.HTTPException) as exception:
        error = exception
    actual = f"{len(content)} bytes" + (f" and {error!r}" if error else "")
    exit_with_result(content == segment, f"the {len(segment)} bytes of the segment", actual)
