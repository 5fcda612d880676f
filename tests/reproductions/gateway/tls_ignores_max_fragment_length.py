"""In TLS 1.3, the gateway accepts a client's max_fragment_length of 4,096 bytes and then sends records of 16 KiB.

RFC 6066 requires the client to abort the connection, so it can download no segment.
Expected: `openssl s_client -maxfraglen 4096` receives a whole segment.
--control: the client does not send the extension.
"""
import re
import subprocess
from urllib.parse import urljoin, urlsplit

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, parse_playlist_uris


def download_file(url, *options):
    """Returns (content-length, body, the errors of OpenSSL)."""
    result = subprocess.run(
        ["openssl", "s_client", "-quiet", "-connect", urlsplit(url).netloc, *options],
        input=f"GET {urlsplit(url).path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode(),
        capture_output=True,
        timeout=20,
    )
    header, _, body = result.stdout.partition(b"\r\n\r\n")
    errors = re.findall(r"SSL routines:[^:]*:([^:]*)", result.stderr.decode())
    return int(re.search(rb"content-length: (\d+)", header)[1]), body, errors


with LocalCluster("--group-size", 3, "--spares", 0, "--with-tls") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 2, 1))
    link_url = cluster.run_cli("url", "film", check=True).stdout.strip()
    playlist_url = urljoin(link_url, parse_playlist_uris(download_file(link_url)[1])[0])
    options = [] if IS_CONTROL else ["-maxfraglen", "4096"]
    content_length, body, errors = download_file(urljoin(playlist_url, "1.m4s"), *options)
exit_with_result(len(body) == content_length, f"{content_length} bytes", f"{len(body)} bytes and errors={errors}")
