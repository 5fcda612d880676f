"""Ingest refuses a source URL with square brackets, which browsers leave unencoded and the server accepts.

Promise: docs/cli.md says that ingest reads http:// and https:// URLs.
Trigger: the URL's path is /Film%20[2020].mp4.
Expected: the title "Film [2020]" is saved. --control: the brackets are percent-encoded.
"""

import http.server
import os
import re
import threading

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.media_support import create_cluster


class RangeHandler(http.server.BaseHTTPRequestHandler):
    """Answers each GET with the requested range of `self.server.content`."""

    def do_GET(self):
        content = self.server.content
        first_offset, last_offset = map(int, re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"]).groups())
        body = content[first_offset : last_offset + 1]
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first_offset}-{first_offset + len(body) - 1}/{len(content)}")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


os.environ["no_proxy"] = "127.0.0.1"
url_path = "/Film%20%5B2020%5D.mp4" if IS_CONTROL else "/Film%20[2020].mp4"
with create_cluster() as cluster, http.server.ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
    server.content = cluster.encode_test_pattern("film.mp4", 4).read_bytes()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    _, output = cluster.attempt_ingest(f"http://127.0.0.1:{server.server_port}{url_path}")
    titles = cluster.list_titles()
    server.shutdown()
exit_with_result(titles == ["Film [2020]"], ["Film [2020]"], f"{titles} {output!r}")
