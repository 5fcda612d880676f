"""Units that nodes serve over HTTPS."""

import re
import ssl
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster, Response, kill_process
from tests.support.polling import wait_until
from tests.support.programs import run_program
from tests.support.stored_files import corrupt_middle_stripe, flip_byte, list_replica_files
from tests.support.tickets import sign_with_lifetime
from tests.support.unit_client import UnitClient

GROUP_SIZE = 4


def start_unit_cluster(
    start_cluster: StartCluster, film: Path, settings: dict[str, object] | None = None, spares: int = 0
) -> LocalCluster:
    cluster = start_cluster(settings, with_tls=True, group_size=GROUP_SIZE, spares=spares)
    cluster.run("ingest", film, "--title", "film")
    return cluster


def admit_client(cluster: LocalCluster) -> UnitClient:
    return UnitClient(cluster, Backend(cluster).admit(title="film", delivery="direct").json["ticket"])


def request_reconstruction(client: UnitClient, holder: int, unit: int, byte_range: str | None = None) -> Response:
    return client.request_unit((holder + 1) % GROUP_SIZE, unit, f"avoid={1 << holder}", byte_range=byte_range)


def fetch_title(client: UnitClient, holders: list[int], avoided_slot: int | None = None) -> bytes:
    return b"".join(
        (request_reconstruction(client, slot, unit) if slot == avoided_slot else client.request_unit(slot, unit)).body
        for unit, slot in enumerate(holders)
    )


def test_units_equal_the_export_with_a_corrupt_piece_or_a_dead_node(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_unit_cluster(start_cluster, make_film(bitrate_mbit=4))
    client, expected_bytes = admit_client(cluster), cluster.export_title("film")
    holders = client.list_holders()
    assert fetch_title(client, holders) == expected_bytes

    first_unit = client.request_unit(holders[0], 0).body
    head = client.request_unit(holders[0], 0, byte_range="0-700000")
    tail = request_reconstruction(client, holders[0], 0, byte_range="700001-")
    assert (head.status, tail.status, head.body + tail.body) == (206, 206, first_unit)
    assert tail.headers["content-range"] == f"bytes 700001-{len(first_unit) - 1}/{len(first_unit)}"
    assert client.request_unit(holders[0], 0, byte_range="-10").body == first_unit[-10:]

    [path] = list_replica_files(client.nodes[holders[0]], "*.layer0")
    intact_bytes = path.read_bytes()
    flip_byte(path, intact_bytes.index(first_unit) + len(first_unit) - 1)
    assert client.request_unit(holders[0], 0).body == first_unit

    cluster.kill_node(0, holders[0])
    assert fetch_title(client, holders, avoided_slot=holders[0]) == expected_bytes


def test_every_survivor_reconstructs_around_two_dead_nodes(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(with_tls=True, group_size=7, parity_count=2, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    client = admit_client(cluster)
    holders = client.list_holders()
    expected_units = {unit: client.request_unit(holders[unit], unit).body for unit in (0, 1)}  # Of one stripe.
    for slot in holders[:2]:
        cluster.kill_node(0, slot)
    mask = sum(1 << slot for slot in holders[:2])
    for slot in set(client.nodes) - set(holders[:2]):
        assert {unit: client.request_unit(slot, unit, f"avoid={mask}").body for unit in (0, 1)} == expected_units
        assert client.request_unit(slot, 0, f"avoid={mask | 1 << slot}").status == 400


def test_packaged_tracks_equal_the_segments_of_a_gateway(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_unit_cluster(start_cluster, make_film())
    client, player = admit_client(cluster), HlsClient(cluster, issue_url(cluster, "film"))
    holders = client.list_holders()
    for track in ("0.0.1", "0.1.1"):
        for unit, slot in enumerate(holders):
            path, expected_bytes = f"/units/{client.ticket}/{track}/{unit}", player.fetch_body(
                f"tracks/{track}/{unit}-{unit}.m4s"
            )
            head = client.send_request(slot, path, byte_range="0-999")
            tail = client.send_request((slot + 1) % GROUP_SIZE, f"{path}?avoid={1 << slot}", byte_range="1000-")
            assert head.body + tail.body == expected_bytes
            assert head.headers["etag"] == tail.headers["etag"]
            assert client.send_request(slot, path, "HEAD").headers["content-length"] == str(len(expected_bytes))
            assert client.send_request(slot, path, byte_range=f"{len(expected_bytes)}-").status == 416
    assert client.send_request(holders[0], f"/units/{client.ticket}/0.2.1/0").status == 404
    assert client.send_request(holders[0], f"/units/{client.ticket}/{'0' * 16}/0").status == 403


def test_a_range_applies_only_if_its_condition_holds(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    client = admit_client(start_unit_cluster(start_cluster, make_film()))
    slot = client.list_holders()[0]
    url = f"{client.nodes[slot]['public_url']}/units/{client.ticket}/0/0"  # The absolute form, as a proxy sends it.
    unit = client.send_request(slot, url)
    for condition, expected_bytes in ((unit.headers["etag"], unit.body[10:]), ('"other"', unit.body)):
        assert client.send_request(slot, url, byte_range="10-", headers={"If-Range": condition}).body == expected_bytes


def test_each_refusal_has_its_status_and_cors_headers(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_unit_cluster(start_cluster, make_film())
    client = admit_client(cluster)
    holders, ticket = client.list_holders(), client.ticket
    slot, path = holders[0], f"/units/{ticket}/0/0"
    unit = client.send_request(slot, path)
    unsatisfiable = client.send_request(slot, path, byte_range=f"{len(unit.body)}-")
    preflight = client.send_request(slot, path, "OPTIONS")
    responses = [
        (200, unit),
        (204, preflight),
        (400, client.send_request(slot, f"{path}?deadline_ms=soon")),
        (400, client.send_request(slot, f"{path}?avoid=3")),
        (400, client.send_request(slot, f"{path}?avoid={1 << GROUP_SIZE}")),
        (400, client.send_request(holders[1], path)),
        (401, client.send_request(slot, f"/units/{ticket[:-4]}/0/0")),
        (401, client.send_request(slot, f"/units/{sign_with_lifetime(cluster, ticket, -60)}/0/0")),
        (401, client.send_request(slot, f"/units/{cluster.issue_token('admin')}/0/0")),
        (403, client.send_request(slot, f"/units/{ticket}/1/0")),
        (404, client.request_unit(slot, len(holders))),
        (404, client.send_request(slot, "/metrics")),
        (405, client.send_request(slot, path, "DELETE")),
        (416, unsatisfiable),
    ]
    assert [response.status for _, response in responses] == [status for status, _ in responses]
    for _, response in responses:
        assert response.headers["access-control-allow-origin"] == "*"
        assert "stripecast-group-version" in response.headers["access-control-expose-headers"]
        assert int(response.headers["stripecast-group-version"]) > 0
    assert preflight.headers["access-control-allow-headers"] == "*"
    assert unsatisfiable.headers["content-range"] == f"bytes */{len(unit.body)}"
    assert cluster.request("GET", f"https://{client.nodes[slot]['http_address']}{path}", role=None).status == 404


def test_fences_hold_on_open_connections(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_unit_cluster(start_cluster, make_film(), {"headend.admission.reconnect_grace_s": 3}, spares=1)
    backend = Backend(cluster)
    idle_grant, grant = (
        backend.admit(title="film", delivery="direct").json,
        backend.admit(title="film", delivery="direct").json,
    )
    client = UnitClient(cluster, grant["ticket"])
    holders = client.list_holders()

    def wait_for_status(status: int) -> None:
        def has_status() -> bool:
            return {client.request_unit(slot, unit).status for unit, slot in enumerate(holders)} == {status}

        wait_until(has_status, f"every node answers {status}")

    def has_idle_stream_stopped() -> bool:
        assert client.request_unit(holders[0], 0).status == 200
        return bool(backend.call("GET", idle_grant["stream_id"]).json["state"] == "stopped")

    wait_until(has_idle_stream_stopped, "the stream without requests loses its reservation")
    assert backend.call("GET", grant["stream_id"]).json["state"] == "playing"
    client.ticket = idle_grant["ticket"]
    wait_for_status(409)
    assert client.request_unit(holders[0], 0).json["error"]["reason"] == "stale_ticket"

    resumed_ticket = backend.call("POST", grant["stream_id"], "resume", body={"delivery": "direct"}).json["ticket"]
    client.ticket = grant["ticket"]
    wait_for_status(403)
    client.ticket = resumed_ticket
    wait_for_status(200)
    client.ticket = sign_with_lifetime(cluster, resumed_ticket, 2)
    wait_for_status(401)
    client.ticket = resumed_ticket
    backend.call("DELETE", grant["stream_id"])
    wait_for_status(403)

    client.ticket = backend.admit(title="film", delivery="direct").json["ticket"]
    cluster.run("nodes", "replace", client.nodes[holders[0]]["name"], "--force")
    wait_until(lambda: client.request_unit(holders[0], 0).status == 503, "the replaced node refuses")
    assert "holds no slot" in client.request_unit(holders[0], 0).json["error"]["message"]


def test_only_lost_units_fail_with_data_loss(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_unit_cluster(start_cluster, make_film(18))
    client = admit_client(cluster)
    holders = client.list_holders()
    corrupt_middle_stripe(cluster)

    def are_losses_known() -> bool:
        statuses = [client.request_unit(slot, unit).status for unit, slot in enumerate(holders)]
        assert statuses[:3] + statuses[6:] == [200] * 6 and set(statuses[3:6]) <= {500, 503}
        return 503 not in statuses

    wait_until(are_losses_known, "each holder has failed to repair its unit")
    assert client.request_unit(holders[3], 3).json["error"]["code"] == "data_loss"
    assert request_reconstruction(client, holders[3], 3).status == 503


def test_a_library_viewer_plays_beside_greedy_clients(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    film = make_film()
    cluster = start_unit_cluster(start_cluster, film, {"node.link_mbit": 20})
    tickets = [Backend(cluster).admit(title="film", delivery="direct").json["ticket"] for _ in range(2)]
    holders = UnitClient(cluster, tickets[0]).list_holders()
    has_playback_ended = threading.Event()

    def request_in_loop(client: UnitClient, slot: int) -> int:
        byte_count = 0
        while not has_playback_ended.is_set():
            response = client.request_unit(slot, holders.index(slot), "deadline_ms=0")
            assert response.status == 200, response.body
            byte_count += len(response.body)
        return byte_count

    loops = [(UnitClient(cluster, ticket), slot) for ticket in tickets * 3 for slot in range(GROUP_SIZE)]
    viewer = cluster.play("film")  # The newest stream, which an overloaded group would shed first.
    viewer.wait_for_unit(0)
    with ThreadPoolExecutor(len(loops)) as executor:
        futures = [executor.submit(request_in_loop, *loop) for loop in loops]
        try:
            viewer.assert_ends_without_stall()
        finally:
            has_playback_ended.set()
    assert sum(future.result() for future in futures) > 10 * film.stat().st_size


def test_the_unit_listener_has_its_own_certificate_and_accepts_tls_1_2(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    authority = tmp_path / "public"
    run_program("certificates", "create-ca", authority)
    run_program("certificates", "issue", authority, "--name", "units", "--host", "127.0.0.1")
    settings: dict[str, object] = {
        "node.unit_certificate_file": str(authority / "units.crt"),
        "node.unit_private_key_file": str(authority / "units.key"),
    }
    cluster = start_unit_cluster(start_cluster, make_film(bitrate_mbit=4), settings)
    cluster_client = admit_client(cluster)
    with pytest.raises(ssl.SSLCertVerificationError):
        cluster_client.request_unit(0, 0)

    context = ssl.create_default_context(cafile=authority / "ca.crt")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    client = UnitClient(cluster, cluster_client.ticket, context)
    assert fetch_title(client, client.list_holders()) == cluster.export_title("film")

    metrics_url = f"https://{client.nodes[0]['http_address']}/metrics"
    metrics = cluster.request("GET", metrics_url, role=None).body.decode()
    labels = re.findall(r"^stripecast_certificate_expiry_timestamp_seconds(\S*) ", metrics, re.MULTILINE)
    assert sorted(labels) == ["", '{listener="unit"}']
    cluster_context = ssl.create_default_context(cafile=cluster.ca_file)
    cluster_context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(OSError, match="PROTOCOL_VERSION"):
        urllib.request.urlopen(metrics_url, context=cluster_context)


def test_status_names_the_node_that_lacks_a_public_url(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_unit_cluster(start_cluster, make_film(), spares=1)
    nodes = cluster.get_status()["nodes"]
    assert [node["public_url"] for node in nodes] == [cluster.read_config(node["name"])["public_url"] for node in nodes]

    def wait_for_reason(node_name: str | None) -> None:
        def has_reason() -> bool:
            return bool(cluster.get_status()["groups"][0]["node_without_public_url"] == node_name)

        wait_until(has_reason, f"node_without_public_url is {node_name}")

    wait_for_reason(None)
    for node in (nodes[-1], nodes[1]):  # The spare, and then a slot's holder, which takes precedence.
        path = cluster.directory / "config" / f"{node['name']}.toml"
        path.write_text(re.sub(r"(?m)^public_url.*$", "", path.read_text()))
        kill_process(node["pid"])
        cluster.up()
        wait_for_reason(node["name"])
    grant = Backend(cluster).admit(title="film", delivery="direct").json
    assert grant["delivery"] == "gateway"
    assert UnitClient(cluster, grant["ticket"]).request_unit(0, 0).status == 403
    assert f"players use gateways: {nodes[1]['name']} has no public_url" in cluster.run("status").stdout
