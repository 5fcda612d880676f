"""A repeated or delayed stream request loses no position."""

import json
import re
import signal
import subprocess
import time

import pytest

from tests.support.api_calls import (
    call_required_api,
    find_distinct_owners,
    get_stream,
    list_group_nodes,
    list_replica_groups,
    wait_for_redundancy,
)
from tests.support.config_files import change_keys
from tests.support.gateway_playback import open_link, sign_link
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.players import Player
from tests.support.polling import wait_until
from tests.support.proxy_backend import start_backend, start_player
from tests.support.title_transfers import ingest_title, ingest_two_renditions


def add_key(path, body):
    if path == "/v1/streams":
        body["idempotency_key"] = "order-4711"


def test_repeated_requests_keep_positions_after_interrupted_resume(start_cluster):
    """A playback, which numbers its reports as the player page does, stops at 51 s. Its title moves to another group.
    The owner of the stream's home group crashes during a resume, after it has asked the other owner for the
    reservation; a pause of 0.3 s of that owner widens the window. The resume gets no response. With everything
    healthy, the earlier playback continues, rewinds to 11 s and stops.
    Expected: that report is refused, or else a resume starts at 8 to 11 s.
    """

    def send_report(position_s, state, sequence):
        """Returns the HTTP status. 0.2.0 refuses the field `sequence`, so it gets the report without it."""
        report = {"position_s": position_s, "state": state}
        status, _ = send_request(playback.address, "POST", playback.path + "position", report | {"sequence": sequence})
        return playback.send_report(position_s, state)[0] if status == 400 else status

    cluster = start_cluster(headends=2, groups=2, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.2, 1))
    [home_group] = list_replica_groups(cluster, "film")
    playback = open_link(cluster, sign_link(cluster, title="film", account="customer"))
    assert send_report(51, "stopped", 1) == 200, "the first report failed"
    cluster.run("groups", "drain", home_group, "--wait")
    owners = wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    address, path = cluster.headend_addresses[int(owners[home_group][-1])], f"/v1/streams/{playback.stream_id}/resume"
    cluster.signal_process(owners[1 - home_group], signal.SIGSTOP)
    request = {"is_adaptive": True, "has_separate_audio": True}
    send_request(address, "POST", path, request, cluster.token, timeout_s=0.3)
    cluster.kill_processes(owners[home_group])
    cluster.signal_process(owners[1 - home_group], signal.SIGCONT)
    cluster.start_processes(owners[home_group])
    time.sleep(8)
    statuses = [send_report(11, "playing", 2), playback.fetch_file("0/0/5.m4s")[0], send_report(11, "stopped", 3)]
    print(f"seek, segment and stop: statuses={statuses}")
    time.sleep(1)
    start_s = call_required_api(cluster, "POST", path)["start_s"]
    assert statuses[-1] != 200 or 8 <= start_s <= 11, f"HTTP {statuses[-1]} and start_s={start_s}"


@pytest.mark.isolated
def test_repeated_requests_keep_position_after_renewal(start_cluster):
    """A viewer plays through the key rotation of docs/security.md. node-0 restarts and rejects the old ticket, so the
    viewer renews it, and uses the new one only on that connection. Later node-0 is down for the viewer's last 12 s.
    At most one node is faulty at any time. A backend, here an HTTP proxy, gives the viewer's requests a token of
    the current key.
    Expected: with all nodes back, a resume starts at the unit that was playing, or one earlier.
    """

    def count_renewals():
        metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1]
        return int(re.search(rb"\nstripecast_ticket_renewals_total\S* (\d+)", metrics)[1])

    def run_key_command(*arguments):
        change_keys(cluster, *arguments)
        cluster.token = cluster.run("token", "admin").stdout.strip()

    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 120, 0.2, 1))
    backend_address = start_backend(cluster, lambda path, body: None)
    player = Player(cluster, "film", "--headend", f"http://{backend_address}")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    run_key_command("add")
    run_key_command("activate", 2)
    run_key_command("remove", 1)
    cluster.kill_processes("node-0")
    cluster.start_processes("node-0")
    time.sleep(16)
    assert count_renewals() > 0, "the viewer has not renewed its ticket"
    cluster.kill_processes("node-0")
    time.sleep(12)
    player.process.kill()
    player.process.wait()
    assert not player.list_events("error"), f"the viewer failed: {player.list_events('error')}"
    last_index = player.list_events("unit")[-1]["index"]
    cluster.start_processes("node-0")
    wait_for_redundancy(cluster, 1)
    time.sleep(2)
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
    assert resumed_index in (last_index - 1, last_index), f"a resume at unit {resumed_index}"


def test_repeated_requests_never_return_grant_of_other_viewer(start_cluster):
    """A backend admits rendition 0 (0.7 Mbit/s) with an idempotency_key. The customer later resumes that stream on the
    gateway, which reserves rendition 1 (2 Mbit/s). While that playback is paused, the backend repeats its request.
    Expected: a refusal, or a grant for rendition 0 only.
    """
    cluster = start_cluster(spares=0)
    ingest_two_renditions(cluster, "film", 30)
    request = {"title": "film", "account": "customer", "idempotency_key": "order-4711", "rendition": 0}
    first_grant = call_required_api(cluster, "POST", "/v1/streams", request)
    link = sign_link(cluster, title="film", account="customer")
    for state in ("stopped", "paused"):
        open_link(cluster, link, stream_id=first_grant["stream_id"]).report_position(11, state)
        time.sleep(1)
    status, grant = cluster.call_api("POST", "/v1/streams", request)
    renditions = [entry["rendition"] for entry in grant.get("renditions", [])]
    assert status != 200 or (
        grant["bits_per_second"] == first_grant["bits_per_second"] and not renditions
    ), f"HTTP {status}, bits_per_second={grant.get('bits_per_second', 0):.0f} and renditions={renditions}"


@pytest.mark.isolated
def test_repeated_requests_keep_positions_of_first_keyed_viewer(start_cluster):
    """A backend, here an HTTP proxy, adds its order's idempotency_key to each admission. While a viewer plays, the
    customer starts the player again, and kills that process after 1 s. The first viewer plays 14 s more, and
    crashes.
    Expected: the first viewer gets an error, or a resume starts at the unit that it was playing, or one earlier.
    """

    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 100, 0.2, 1))
    backend_address = start_backend(cluster, add_key)
    arguments = ("film", "--headend", f"http://{backend_address}")
    player = Player(cluster, *arguments)
    stream_id = player.wait_for_event("admitted")["stream_id"]
    time.sleep(5)
    second_player = Player(cluster, *arguments)
    second_player.wait_for_event("admitted")
    time.sleep(1)
    second_player.process.kill()
    time.sleep(14)
    player.process.kill()
    player.process.wait()
    has_error, last_index = bool(player.list_events("error")), player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
    assert has_error or resumed_index in (
        last_index - 1,
        last_index,
    ), f"has_error={has_error} and a resume at unit {resumed_index}"


@pytest.mark.isolated
def test_repeated_requests_keep_position_after_abandonment(start_cluster):
    """The titles of group 0 have moved to groups 1 and 2. A keyed stream of each plays at 40 s in its title's present
    group. Group 0, which has no title or position left, dies and is abandoned. The backend then repeats each
    request.
    Expected: each grant and each later resume start at the stored position.
    """
    titles = ["film-0", "film-1"]
    cluster = start_cluster({"headend.catalog.reclaim_delay_s": 1}, group_size=3, spares=6, gateways=0)
    for seed, title in enumerate(titles):
        ingest_title(cluster, title, generate_film(cluster, f"{title}.ts", 100, 0.2, seed))
    for group_count in (2, 3):
        cluster.run("groups", "add")
        wait_for_redundancy(cluster, group_count)
    cluster.run("groups", "drain", 0)
    wait_until(
        lambda: sorted(list_replica_groups(cluster, title) for title in titles) == [[1], [2]],
        "one title in each new group",
        40,
    )
    title = next(title for title in titles if list_replica_groups(cluster, title) == [2])
    player = start_player(cluster, start_backend(cluster, add_key))
    player.send_commands(f"play {title} customer-17 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit")
    player.send_commands("seek 40")
    player.wait_for_event("durable")
    time.sleep(1)
    player.send_commands("close")
    cluster.kill_processes(*list_group_nodes(cluster, 0))
    wait_until(
        lambda: cluster.attempt("groups", "abandon", 0, "--accept-data-loss").returncode == 0, "abandonment", 40, 1
    )
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] == 200, "lookup", 20)
    stored_s = get_stream(cluster, stream_id)["position_s"]
    request = {"title": title, "account": "customer-17", "idempotency_key": "order-4711", "has_prefix_xor": True}
    grant = call_required_api(cluster, "POST", "/v1/streams", request)
    print(f"stream_id={stream_id} stored_s={stored_s} repeated stream_id={grant['stream_id']}")
    resumed_s = call_required_api(cluster, "POST", f"/v1/streams/{stream_id}/resume", {})["start_s"]
    assert (
        stored_s >= 38 and grant["start_s"] == resumed_s == stored_s
    ), f"a repeated grant at {grant['start_s']} s and a resume at {resumed_s} s"


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", "same-grant"])
def test_repeated_requests_keep_positions_after_second_resume(start_cluster, variant):
    """The backend resumes with a client_id and sequence. The player seeks twice and crashes, and the backend repeats
    that request for the restarted player, which seeks back to 20 s and plays.
    Expected: a resume starts at the unit that was playing, or one earlier. Variant "same-grant": the player instead
    destroys its Viewer and starts another from the grant that it holds.
    """

    def number_resume(path, body):
        if path.endswith("/resume"):
            body.update(client_id="0000000000000007", sequence=1)

    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 200, 0.2, 1))
    stream_id = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})[1]["stream_id"]
    backend_address = start_backend(cluster, number_resume)
    player = start_player(cluster, backend_address)
    player.send_commands(f"resume {stream_id}")
    player.wait_for_event("unit")
    for seek_count, position_s in enumerate((100, 160), 1):
        player.send_commands(f"seek {position_s}")
        player.wait_for_event("durable", seek_count)
    time.sleep(1)
    if variant == "same-grant":
        player.send_commands("destroy start")
        player.wait_for_event("opened", 2)
    else:
        player.process.kill()
        player = start_player(cluster, backend_address)
        player.send_commands(f"resume {stream_id}")
        player.wait_for_event("unit")
    durable_count = len(player.list_events("durable"))
    player.send_commands("seek 20")
    player.wait_for_event("durable", durable_count + 1)
    time.sleep(7)
    player.process.kill()
    player.process.wait()
    last_index = player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
    assert resumed_index in (last_index - 1, last_index), f"a resume at unit {resumed_index}"


@pytest.mark.isolated
@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "overlap"])
def test_repeated_requests_keep_position_with_shared_grant(start_cluster, variant):
    """A viewer seeks twice and plays at 160 s. The customer opens the film on a second device, for which the backend
    repeats the key. That device starts 0.5 s after the grant, and the first one is switched off. It seeks to 20 s,
    plays and crashes.
    Expected: a resume starts at the unit that the second device was playing, or one earlier. Variant "overlap": the
    first device is switched off 3 s after the second one has started.
    """

    def add_key(path, body):
        print("POST", path)
        if path == "/v1/streams":
            body["idempotency_key"] = "order-4711"

    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 200, 0.2, 1))
    backend_address = start_backend(cluster, add_key)
    first_player, second_player = start_player(cluster, backend_address), start_player(cluster, backend_address)
    first_player.send_commands("play film customer-17 0 0")
    stream_id = first_player.wait_for_event("admitted")["stream_id"]
    first_player.wait_for_event("unit")
    for seek_count, position_s in enumerate((100, 160), 1):
        first_player.send_commands(f"seek {position_s}")
        first_player.wait_for_event("durable", seek_count)
    time.sleep(1)
    second_player.send_commands("admit film customer-17 0 0")
    second_player.wait_for_event("admitted")
    time.sleep(0.5)
    if variant != "overlap":
        first_player.process.kill()
    second_player.send_commands("start")
    time.sleep(3)
    first_player.process.kill()
    second_player.send_commands("seek 20")
    second_player.wait_for_event("durable")
    time.sleep(9)
    second_player.process.kill()
    second_player.process.wait()
    last_index = second_player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
    assert resumed_index in (last_index - 1, last_index), f"a resume at unit {resumed_index}"


def test_repeated_requests_return_same_stream_after_resume(start_cluster):
    """Regression: an identical admission gets 409 "idempotency_key collides" once its stream has been resumed on the
    gateway.
    Expected: the repetition returns the same stream_id.
    """
    request = {"title": "film", "account": "customer", "idempotency_key": "order-4711", "has_prefix_xor": True}
    cluster = start_cluster(spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    stream_id = call_required_api(cluster, "POST", "/v1/streams", request)["stream_id"]
    link = sign_link(cluster, title="film", account="customer")
    open_link(cluster, link, stream_id=stream_id).report_position(10, "stopped")
    status, content = cluster.call_api("POST", "/v1/streams", request)
    assert status == 200 and content["stream_id"] == stream_id, (
        f"stream_id={content['stream_id']}" if status == 200 else format_response(status, content)
    )


@pytest.mark.isolated
def test_repeated_requests_keep_position_after_second_admission(start_cluster):
    """A backend, here an HTTP proxy, adds its order's idempotency_key to each admission. A viewer plays 12 units and
    crashes. It restarts at once, is admitted to the same stream at the stored position, plays 9 more units, and
    crashes again.
    Expected: a resume starts at the unit that was playing, or one earlier.
    """

    def play_and_crash(unit_count, *arguments):
        """Kills `play` in its unit number `unit_count`. Returns the stream id and the indexes of the played units."""
        backend_url = f"http://{backend_address}"
        process = cluster.spawn_cli(
            *("--headend", backend_url, "play", *arguments, "--json", "-o", cluster.directory / "output.ts"),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        stream_id, indexes = None, []
        while len(indexes) < unit_count:
            line = process.stderr.readline()
            assert re.match(r'\{"event":"(admitted|unit|stall)"', line), f"play printed {line!r}"
            event = json.loads(line)
            stream_id = event.get("stream_id", stream_id)
            indexes += [event["index"]] if event["event"] == "unit" else []
        time.sleep(1)
        process.kill()
        process.wait()
        print(f"play {arguments}: stream_id={stream_id} units={indexes}")
        return stream_id, indexes

    cluster = start_cluster(spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 100, 0.2, 1))
    backend_address = start_backend(cluster, add_key)
    first_id, _ = play_and_crash(12, "film")
    second_id, played_indexes = play_and_crash(9, "film")
    assert second_id == first_id, f"stream_id={second_id} differs from {first_id}"
    _, [resumed_index] = play_and_crash(1, "--resume", first_id)
    last_index = played_indexes[-1]
    assert resumed_index in (last_index - 1, last_index), f"a resume at unit {resumed_index}"
