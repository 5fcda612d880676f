"""One client's connections cost a daemon a bounded amount."""

import contextlib
import ctypes
import itertools
import re
import resource
import socket
import ssl
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from urllib.parse import urljoin, urlsplit

import pytest

from tests.support.gateway_playback import parse_playlist_uris, start_playback
from tests.support.http_requests import assert_all_succeed, send_request
from tests.support.media_files import generate_film
from tests.support.polling import wait_until
from tests.support.title_transfers import ingest_title

TRAILER_LENGTH = 70_000
FIRST_WRITE_LENGTH = 30_000
REQUEST = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"


def send_chunked_request(address):
    """Returns the status line of the response, or a description of the transport error."""
    request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
    request += b"0\r\nX-Trace: " + b"a" * TRAILER_LENGTH + b"\r\n\r\n"
    host, port = address.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), timeout=5) as connection:
            connection.sendall(request[:FIRST_WRITE_LENGTH])
            time.sleep(0.3)
            connection.sendall(request[FIRST_WRITE_LENGTH:])
            return connection.recv(4096).split(b"\r\n")[0].decode() or "end of stream"
    except OSError as error:
        return repr(error)


@pytest.mark.isolated
def test_connections_survive_long_trailer(start_cluster):
    """The request is sent in two writes to the HTTP port of each daemon.
    Expected: each daemon refuses or answers the request, and keeps running.
    """
    terminated_names = []
    cluster = start_cluster(group_size=3, spares=0)
    addresses = {
        "gateway-0": cluster.gateway_address,
        "node-0": cluster.read_config("node-0")["http_listen"],
        "headend-0": cluster.headend_addresses[0],
    }
    for name, address in addresses.items():
        assert send_request(address, "GET", "/healthz")[0] != 0, f"{name} does not answer /healthz"
        for _ in range(3):
            if cluster.get_process_id(name):
                print(f"{name}: {send_chunked_request(address)}")
                time.sleep(1)
        if not cluster.get_process_id(name):
            terminated_names.append(name)
            print(*(cluster.directory / f"logs/{name}.log").read_text().splitlines()[-2:])
    assert not terminated_names, f"terminated={terminated_names}"


@pytest.mark.isolated
def test_connections_remain_available_beside_revoked_link(start_cluster):
    """A client opens 16,400 connections to a gateway with one worker thread, sends one HEAD request for a revoked link
    on each, and leaves them idle. Needs a hard limit of 17,000 descriptors.
    Expected: an admitted playback of another link gets a segment on a new connection.
    """
    connection_count = 16_400
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert descriptor_limit >= 17_000, f"descriptor_limit={descriptor_limit} is below 17000"
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.7, 1))
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    link = cluster.call_api("POST", "/v1/urls", {"title": "film"})[1]
    assert cluster.call_api("DELETE", f"/v1/urls/{link['link_id']}")[0] == 200, "revocation"
    path, connections = link["link_path"] + "master.m3u8", []
    host, port = cluster.gateway_address.rsplit(":", 1)
    for _ in range(connection_count):
        with contextlib.suppress(ConnectionError):
            connections.append(socket.create_connection((host, int(port)), timeout=30))
            connections[-1].sendall(f"HEAD {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    time.sleep(3)
    responses = {"0/0/1.m4s": playback.fetch_file("0/0/1.m4s")}
    assert_all_succeed(responses)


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


def test_connections_respect_max_fragment_length(start_cluster):
    """RFC 6066 requires the client to abort the connection, so it can download no segment.
    Expected: `openssl s_client -maxfraglen 4096` receives a whole segment.
    """
    cluster = start_cluster(group_size=3, spares=0, with_tls=True)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 2, 1))
    link_url = cluster.run("url", "film").stdout.strip()
    playlist_url = urljoin(link_url, parse_playlist_uris(download_file(link_url)[1])[0])
    options = ["-maxfraglen", "4096"]
    content_length, body, errors = download_file(urljoin(playlist_url, "1-1.m4s"), *options)
    assert len(body) == content_length, f"{len(body)} bytes and errors={errors}"


def send_records(connection, records):
    with contextlib.suppress(OSError):
        connection.sendall(records)


@pytest.mark.isolated
def test_connections_continue_beside_tls_key_updates(start_cluster):
    """The client prepares the messages for 40 s and then sends them to a gateway with one worker thread. Meanwhile an
    admitted playback fetches a segment every 0.2 s.
    Expected: the gateway closes that connection or interleaves it with other work, so that no segment takes 2 s.
    """
    preparation_s, MAX_LATENCY_S = 40, 2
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
            assert (data := connection.recv(65536)), "the TLS handshake has failed"
            libssl.BIO_write(input_bio, data, len(data))
        connection.sendall(read_output(output_bio))
        deadline = time.monotonic() + preparation_s
        while time.monotonic() < deadline:
            libssl.SSL_key_update(session, 0)
            libssl.SSL_do_handshake(session)
        return read_output(output_bio)

    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3, spares=0, with_tls=True)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.7, 1))
    context = ssl.create_default_context(cafile=cluster.directory / "secrets/ca.crt")
    link_url = cluster.run("url", "film").stdout.strip()
    connection = socket.create_connection(("127.0.0.1", urlsplit(link_url).port), timeout=60)
    records = prepare_key_updates(connection)
    playlist_url = urljoin(link_url, parse_playlist_uris(urllib.request.urlopen(link_url, context=context).read())[0])
    print(f"sending {len(records)} bytes")
    threading.Thread(target=send_records, args=(connection, records), daemon=True).start()
    end_time, max_latency_s = time.monotonic() + 8, 0
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.cycle(range(30))):
        time.sleep(0.2)
        start_time = time.monotonic()
        urllib.request.urlopen(urljoin(playlist_url, f"{index}-{index}.m4s"), context=context, timeout=100).read()
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    assert max_latency_s < MAX_LATENCY_S, f"max_latency_s={max_latency_s:.1f}"


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


@pytest.mark.isolated
def test_connections_bound_memory_of_unread_responses(start_cluster):
    """The player requests 600 segments of 2 MB, each on a new connection, and reads only the first byte of each
    response.
    Expected: the gateway's resident memory grows by less than 400 MiB; it may refuse requests or close connections.
    """
    connection_count, segment_count, max_growth_mib = 600, 40, 400
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 2 * segment_count, 8, 1))
    playback, process_id = start_playback(cluster, "film"), cluster.get_process_id("gateway-0")
    initial_mib, connections = get_resident_mib(process_id), []
    host, port = cluster.gateway_address.rsplit(":", 1)
    for index in range(connection_count):
        connections.append(connection := socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        # With the MSS of loopback, the kernel's send buffer would hold a whole segment.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.settimeout(1.5)
        try:
            connection.connect((host, int(port)))
            path = f"{playback.path}0/0/{index % segment_count}.m4s"
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            connection.recv(1)
        except OSError as error:
            print(f"request {index}: {error!r}")
            break
        if index % 100 == 0:
            print(f"connection_count={index + 1} resident_mib={get_resident_mib(process_id)}")
    growth_mib = get_resident_mib(process_id) - initial_mib
    assert growth_mib < max_growth_mib, f"{growth_mib} MiB with {len(connections)} connections"


def send_bytes(connections, is_done):
    while not is_done.wait(0.2):
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send(b"G")


@pytest.mark.isolated
def test_connections_are_accepted_beside_anonymous_ones(start_cluster):
    """The gateway has 1,024 descriptors, so it displaces 256 connections a second. 1,500 connections send one byte
    every 0.2 s.
    Expected: a playback's request on a new connection is answered within 2 s.
    """
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0", prefix=["prlimit", "--nofile=1024"])
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, "gateway")
    playback, is_done = start_playback(cluster, "film"), threading.Event()
    host, port = cluster.gateway_address.rsplit(":", 1)
    connections = [socket.create_connection((host, int(port)), timeout=10) for _ in range(1500)]
    threading.Thread(target=send_bytes, args=(connections, is_done), daemon=True).start()
    time.sleep(1.2)
    start_time = time.monotonic()
    status, _ = playback.fetch_file("master.m3u8")
    duration_s = time.monotonic() - start_time
    is_done.set()
    assert status == 200 and duration_s < 2, f"HTTP {status} after {duration_s:.1f} s"


def read_responses(connection):
    with contextlib.suppress(OSError):
        while connection.recv(1 << 20):
            pass


def send_requests(connection):
    with contextlib.suppress(OSError):
        threading.Thread(target=read_responses, args=(connection,), daemon=True).start()
        batch = REQUEST * ((1 << 20) // len(REQUEST))
        for _ in range(64):
            connection.sendall(batch)


def measure_segment_latency(playback):
    start_time = time.monotonic()
    status, _ = playback.fetch_file("0/0/0.m4s")
    return time.monotonic() - start_time if status == 200 else float("inf")


@pytest.mark.isolated
def test_connections_bound_memory_of_pipelined_requests(start_cluster):
    """16 connections each write up to 64 MiB of `GET /healthz` requests for 15 s, and read all responses. The
    gateway's resident memory must grow by less than 64 MiB.
    """
    connection_count = 16
    duration_s = 15
    max_growth_mib = 64

    def get_resident_mib(process_id):
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024

    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 1, 1))
    playback = start_playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    process_id = cluster.get_process_id("gateway-0")
    initial_mib = get_resident_mib(process_id)
    host, port = cluster.gateway_address.rsplit(":", 1)
    connections = [socket.create_connection((host, int(port))) for _ in range(connection_count)]
    for connection in connections:
        threading.Thread(target=send_requests, args=(connection,), daemon=True).start()
    growth_mib, latency_s, deadline = 0, 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        time.sleep(2)
        latency_s = max(latency_s, measure_segment_latency(playback))
        growth_mib = max(growth_mib, get_resident_mib(process_id) - initial_mib)
        print(f"growth_mib={growth_mib} max_segment_latency_s={latency_s:.2f}")
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    assert (
        growth_mib < max_growth_mib
    ), f"{growth_mib} MiB, and an admitted viewer's segment took up to {latency_s:.2f} s"
