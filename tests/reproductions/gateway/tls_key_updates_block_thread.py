"""One anonymous TLS connection that sends only KeyUpdate messages blocks its event loop for as long as it sends.

The client prepares the messages for 40 s and then sends them to a gateway with one worker thread. Meanwhile an admitted
playback fetches a segment every 0.2 s.
Expected: the gateway closes that connection or interleaves it with other work, so that no segment takes 2 s.
--control: the client prepares the messages and does not send them.
"""
import contextlib
import ctypes
import itertools
import socket
import ssl
import threading
import time
import urllib.request
from urllib.parse import urljoin, urlsplit

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, parse_playlist_uris

PREPARATION_S, MAX_LATENCY_S = 40, 2

# Python's ssl module cannot send a KeyUpdate.
libssl = ctypes.CDLL("libssl.so.3")


def create_object(function_name, *arguments):
    function = getattr(libssl, function_name)
    function.restype = ctypes.c_void_p
    return ctypes.c_void_p(function(*arguments))


def read_output(bio):
    output = ctypes.create_string_buffer(libssl.BIO_ctrl_pending(bio))
    libssl.BIO_read(bio, output, len(output))
    return output.raw


def prepare_key_updates(connection):
    """Performs the handshake on `connection`, and returns the unsent records."""
    session = create_object("SSL_new", create_object("SSL_CTX_new", create_object("TLS_client_method")))
    input_bio, output_bio = (create_object("BIO_new", create_object("BIO_s_mem")) for _ in range(2))
    libssl.SSL_set_bio(session, input_bio, output_bio)
    while libssl.SSL_connect(session) != 1:
        connection.sendall(read_output(output_bio))
        check_setup(data := connection.recv(65536), "the TLS handshake has failed")
        libssl.BIO_write(input_bio, data, len(data))
    connection.sendall(read_output(output_bio))
    deadline = time.monotonic() + PREPARATION_S
    while time.monotonic() < deadline:
        libssl.SSL_key_update(session, 0)
        libssl.SSL_do_handshake(session)
    return read_output(output_bio)


def send_records(connection, records):
    with contextlib.suppress(OSError):
        connection.sendall(records)


with LocalCluster("--group-size", 3, "--spares", 0, "--with-tls", "--set", "gateway.worker_threads=1") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    context = ssl.create_default_context(cafile=cluster.directory / "secrets/ca.crt")
    link_url = cluster.run_cli("url", "film", check=True).stdout.strip()
    connection = socket.create_connection(("127.0.0.1", urlsplit(link_url).port), timeout=60)
    records = prepare_key_updates(connection)
    playlist_url = urljoin(link_url, parse_playlist_uris(urllib.request.urlopen(link_url, context=context).read())[0])
    log_message(f"sending {len(records)} bytes")
    if not IS_CONTROL:
        threading.Thread(target=send_records, args=(connection, records), daemon=True).start()
    end_time, max_latency_s = time.monotonic() + 8, 0
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.cycle(range(30))):
        time.sleep(0.2)
        start_time = time.monotonic()
        urllib.request.urlopen(urljoin(playlist_url, f"{index}.m4s"), context=context, timeout=100).read()
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
exit_with_result(
    max_latency_s < MAX_LATENCY_S, f"each segment within {MAX_LATENCY_S} s", f"max_latency_s={max_latency_s:.1f}"
)
