"""`max_streams` counts only the streams that a viewer uses."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from tests.support.api_calls import (
    call_required_api,
    find_distinct_owners,
    get_stream,
    get_stream_state,
    list_account,
    list_replica_groups,
    poll_status,
)
from tests.support.gateway_playback import LinkPlayback, open_link, sign_link, sign_link_path
from tests.support.http_requests import RequestFailed, format_response, send_request
from tests.support.media_files import generate_film
from tests.support.players import LibraryPlayer, Player, TimedPlayer
from tests.support.polling import poll_until, sleep_until, wait_until
from tests.support.programs import run_command
from tests.support.proxy_backend import start_backend, start_player
from tests.support.tcp_proxies import restart_gateway_with_proxy
from tests.support.title_transfers import ingest_title

ROUND_COUNT, PLAYER_COUNT = 25, 40


@pytest.mark.parametrize("variant", ["default", pytest.param("dash", marks=pytest.mark.slow)])
def test_limit_counting_counts_mpv_once(start_cluster, variant):
    """One mpv on a link must be one stream, so that a customer with max_streams=2 can watch on a second device. mpv,
    with default settings, requests the link's manifest twice. With the variant "dash", it opens manifest.mpd.
    """
    cluster = start_cluster()
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    television = TimedPlayer(cluster, "film", "--account", "customer", "--max-streams", 2)
    television.wait_for_event("unit")
    link_path = sign_link_path(cluster, title="film", account="customer", max_streams=2)
    url = f"http://{cluster.gateway_address}{link_path}{'manifest.mpd' if variant == 'dash' else 'master.m3u8'}"
    command = f"mpv --no-config --vo=null --ao=null --length=4 {url}"
    result = subprocess.run(command.split(), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30)
    assert result.returncode == 0, f"{command.split()[0]}: {result.stdout} {result.stderr}"
    stream_count = len(cluster.call_api("GET", "/v1/accounts/customer/streams")[1]["streams"])
    errors = [event["message"] for event in television.list_events("error")]
    assert not errors, f"errors={errors}, active streams of the account: {stream_count}"


@pytest.mark.isolated
def test_limit_counting_spares_next_title_after_stop_report(start_cluster):
    """Regression: with max_streams=1, a repeated `stopped` report of a finished title revokes the title that the
    account is playing. These are the requests of the player page: it reports `stopped` at the end of a title, admits
    the next title after a click, and then reports `stopped` for the finished title again. Closing the finished title's
    tab sends the same report. The fault needs that report to take over 20 ms, so a proxy delays the head-end's
    responses to the gateway by 25 ms.
    Expected: the account's only playing stream is not revoked.
    """
    account_count, response_delay_s = 5, 0.025
    failures = []
    cluster = start_cluster(group_size=3, spares=0)
    restart_gateway_with_proxy(cluster, response_delay_s)
    for seed in (1, 2):
        ingest_title(cluster, f"episode-{seed}", generate_film(cluster, "film.mp4", 20, 0.7, seed))
    for index in range(account_count):
        link_path = sign_link_path(cluster, account=f"customer-{index}", max_streams=1)
        finished = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
        finished.fetch_required_file("0/0/9.m4s")
        finished.report_position(20, "stopped")
        time.sleep(1.5)
        current = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
        finished.send_report(20, "stopped")
        time.sleep(1)
        status, content = current.fetch_file("0/0/0.m4s")
        if status != 200:
            failures.append(format_response(status, content))
    assert not failures, f"{len(failures)} failures {failures[:1]}"


def test_limit_counting_omits_finished_episode(start_cluster):
    """FFmpeg plays the first episode to its end and exits, and then plays the second. At most two viewers exist at any
    time.
    Expected: the other viewer plays on.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 0.5, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 2 0")
    player.wait_for_event("unit")
    for index in range(2):
        ingest_title(cluster, title := f"episode{index}", generate_film(cluster, "episode.mp4", 4, 0.5, index))
        url = cluster.run("url", title, "--account", "customer", "--max-streams", 2).stdout.strip()
        run_command("ffmpeg", "-re", "-i", url, "-f", "null", "-")
    errors = [event["message"] for event in player.list_events("error")]
    assert not errors, errors


@pytest.mark.parametrize("variant", ["default", pytest.param("terminate", marks=pytest.mark.slow)])
def test_limit_counting_omits_playlist_probe_after_gateway_restart(start_cluster, variant):
    """reconnect_grace_s is 4 instead of 30. An account with max_streams=2 has one viewer. A second client fetches
    master.m3u8 and exits, and the gateway restarts. 33 s after that request, the account starts a second viewer.
    Expected (docs/players.md, "Fetched only playlists: 30 s"): the first viewer plays on. Variant "terminate": the
    restart uses SIGTERM.
    """
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 4}, group_size=3, spares=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 70, 0.2, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 2 0")
    player.wait_for_event("unit")

    def fetch_master_playlist():
        url = cluster.run("url", "film", "--account", "customer", "--max-streams", 2).stdout.strip()
        status, content = send_request(cluster.gateway_address, "GET", urlsplit(url).path)
        assert status == 200, f"master playlist: {status} {content}"

    fetch_master_playlist()
    request_time = time.monotonic()
    time.sleep(2)
    if variant == "terminate":
        cluster.signal_process("gateway-0", signal.SIGTERM)
        wait_until(lambda: not cluster.get_process_id("gateway-0"), "exit of the gateway", 30)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    sleep_until(request_time + 33)
    fetch_master_playlist()
    poll_until(lambda: player.list_events("error"), 3)
    errors = [event["message"] for event in player.list_events("error")]
    assert not errors, errors


def test_limit_counting_omits_timed_out_reservation(start_cluster):
    """Trigger: a title has a replica in each of two groups. Each account has one playback and max_streams=2, and
    starts a second stream with a single request to a running head-end, while the other head-end is paused for 1.3
    s.
    Expected: every first playback continues.
    """
    accounts = [f"customer-{index}" for index in range(16)]
    cluster = start_cluster(headends=2, groups=2, group_size=4, spares=0, link_mbit=100)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    for viewer_count in range(60, 600, 60):
        if list_replica_groups(cluster, "film") != [0, 1]:
            cluster.attempt("titles", "prepare", "film", "--viewers", viewer_count)
    wait_until(lambda: list_replica_groups(cluster, "film") == [0, 1], "two replicas")
    wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    playbacks = [open_link(cluster, sign_link(cluster, title="film", account=name, max_streams=2)) for name in accounts]
    time.sleep(3)

    def admit_stream(account):
        request = {"title": "film", "account": account, "max_streams": 2}
        return send_request(cluster.headend_addresses[0], "POST", "/v1/streams", request, cluster.token)[0]

    cluster.signal_process("headend-1", signal.SIGSTOP)
    with ThreadPoolExecutor(len(accounts)) as executor:
        admissions = executor.map(admit_stream, accounts)
        time.sleep(1.3)
        cluster.signal_process("headend-1", signal.SIGCONT)
        print("admissions:", list(admissions))
    time.sleep(8)
    statuses = [playback.fetch_file("0/0/1.m4s")[0] for playback in playbacks]
    assert 403 not in statuses, f"statuses={statuses}"


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("keyed", marks=pytest.mark.slow)])
def test_limit_counting_omits_delayed_resume(start_cluster, variant):
    """An account may play two streams, and its television plays one. A head-end pauses while a phone resumes a second;
    the backend gives up that attempt and repeats it, unchanged, on the other head-end. The phone closes that stream
    and starts a third. The head-end continues. The account never had more than two viewers.
    Expected: the television plays on. Variant "keyed": the request is a keyed admission, with the same admission_id
    in both attempts.
    """
    is_keyed = variant == "keyed"

    def send_first_attempt(path, body):
        if path == "/v1/streams" and body["title"] == "episode":
            body["idempotency_key"] = "order-4711"
        elif not path.endswith("/resume"):
            return
        cluster.signal_process(paused_name, signal.SIGSTOP)
        assert send_request(paused_address, "POST", path, body, cluster.token, 0.5)[0] == 0, "timeout of the attempt"

    cluster = start_cluster(spares=0, gateways=0, headends=2)
    film = generate_film(cluster, "film.ts", 60, 0.2, 1)
    for title in ("film", "episode"):
        ingest_title(cluster, title, film)
    time.sleep(2)
    paused_index = int(poll_status(cluster)["groups"][0]["owner"] == "headend-0")
    paused_name, paused_address = f"headend-{paused_index}", cluster.headend_addresses.pop(paused_index)
    backend_address = start_backend(cluster, send_first_attempt)
    television, phone = start_player(cluster, backend_address), start_player(cluster, backend_address)
    if not is_keyed:
        request = {"title": "episode", "account": "customer-17", "max_streams": 2, "has_prefix_xor": True}
        episode_id = call_required_api(cluster, "POST", "/v1/streams", request)["stream_id"]
    television.send_commands("play film customer-17 2 0")
    television.wait_for_event("unit")
    phone.send_commands("play episode customer-17 2 0" if is_keyed else f"resume {episode_id}")
    episode_id = phone.wait_for_event("admitted")["stream_id"]
    phone.wait_for_event("unit")
    time.sleep(1)
    phone.send_commands("close")
    wait_until(lambda: get_stream(cluster, episode_id)["state"] == "stopped", "end of the episode's stream", 5)
    phone.send_commands("play film customer-17 2 20")
    phone.wait_for_event("unit", 2)
    time.sleep(1)
    assert len(list_account(cluster, "customer-17", "streams")) == 2 and not television.list_events(
        "error"
    ), "two streams"
    cluster.signal_process(paused_name, signal.SIGCONT)
    poll_until(lambda: television.list_events("error"), 5)
    errors = [event["message"] for event in television.list_events("error")]
    episode_state = get_stream(cluster, episode_id)["state"]
    assert not errors, f"errors={errors}, and the closed stream is {episode_state}"


def run_round(cluster, executor, round_index):
    """Returns the failed segment responses. Each gateway thread picks a random head-end when it starts."""
    address = cluster.gateway_address
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(address, "GET", "/healthz")[0] == 200, "gateway")
    [paused_name] = {"headend-0", "headend-1"} - {poll_status(cluster)["groups"][0]["owner"]}
    link_paths = [
        sign_link_path(cluster, title="film", account=f"customer-{round_index}-{index}", max_streams=1)
        for index in range(PLAYER_COUNT)
    ]
    futures = [executor.submit(LinkPlayback, address, link_path) for link_path in link_paths]
    futures[0].exception()
    try:
        cluster.signal_process(paused_name, signal.SIGSTOP)
        time.sleep(3)
    finally:
        cluster.signal_process(paused_name, signal.SIGCONT)
    time.sleep(2)
    playbacks = [future.result() for future in futures if not future.exception()]
    responses = [playback.fetch_file("0/0/0.m4s") for playback in playbacks]
    for playback in playbacks:
        playback.send_report(0, "stopped")
    return [format_response(*response) for response in responses if response[0] != 200]


@pytest.mark.long
def test_limit_counting_omits_duplicate_of_paused_headend(start_cluster):
    """Players of separate accounts with max_streams=1 each open their link once. The head-end that does not own the
    group is paused for 3 s while starts are in flight, so the gateway repeats those on the other head-end.
    Expected: each playback that has started serves a segment afterwards.
    """
    cluster = start_cluster(group_size=3, spares=0, headends=2)
    with ThreadPoolExecutor(16) as executor:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.3, 1))
        for round_index in range(ROUND_COUNT):
            if failures := run_round(cluster, executor, round_index):
                break
    assert not failures, f"{len(failures)} failures of {PLAYER_COUNT} in round {round_index + 1} {failures[:1]}"


def test_limit_counting_omits_late_start_of_paused_headend(start_cluster):
    """Twelve accounts each start one `play --max-streams 1` while one of two head-ends is paused. The paused one owns
    no group. A client that has chosen it repeats the request on the other head-end after 1 s, without an
    idempotency_key, and plays. The paused head-end then admits a second stream, which has no viewer and is the
    account's newest.
    Expected: every player continues, and each account's positions list the stream that plays.
    """
    accounts = [f"customer-{index}" for index in range(12)]
    cluster = start_cluster(headends=2, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 60, 0.2, 1))
    [owner] = [group["owner"] for group in poll_status(cluster)["groups"]]
    [standby] = {"headend-0", "headend-1"} - {owner}
    cluster.signal_process(standby, signal.SIGSTOP)
    try:
        players = {account: Player(cluster, "film", "--account", account, "--max-streams", 1) for account in accounts}
        time.sleep(4)
    finally:
        cluster.signal_process(standby, signal.SIGCONT)
    stream_ids = {account: player.wait_for_event("admitted")["stream_id"] for account, player in players.items()}
    time.sleep(8)
    errors = [event["message"] for player in players.values() for event in player.list_events("error")]
    wrong_listing_count = 0
    for account in accounts:
        [listed] = list_account(cluster, account, "positions")
        wrong_listing_count += listed["stream_id"] != stream_ids[account]
        print(
            f"account={account} stream_id={stream_ids[account]} errors={players[account].list_events('error')}",
            f"listed_id={listed['stream_id']} listed_position_s={listed['position_s']}",
        )
    assert (
        not errors and wrong_listing_count == 0
    ), f"{len(errors)} ended {errors[:1]}, and {wrong_listing_count} such lists"


def reload_page(address, link_path, request):
    """Returns the response to the first segment request."""
    send_request(address, "POST", link_path + "playbacks", request, timeout_s=1)
    try:
        playback = LinkPlayback(address, link_path, **request)
    except RequestFailed:  # The player page repeats a start after status 503.
        time.sleep(1)
        playback = LinkPlayback(address, link_path, **request)
    time.sleep(2)
    return playback.fetch_file("0/0/5.m4s")


def test_limit_counting_omits_aborted_start(start_cluster):
    """While the head-end is down, each player opens its link, closes the connection after 1 s, as in a page reload,
    and opens the link again. Half of the players resume a stream. The others start a new one with max_streams=1.
    Expected: after the head-end's restart, the playback that each player has received serves a segment.
    """
    player_count = 20
    cluster = start_cluster(group_size=3, spares=0)
    with ThreadPoolExecutor(player_count) as executor:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 30, 0.7, 1))
        address, starts = cluster.gateway_address, []
        for index in range(player_count // 2):
            link_path = sign_link_path(cluster, title="film")
            starts.append((link_path, {"stream_id": LinkPlayback(address, link_path).report_position(10, "stopped")}))
            starts.append((sign_link_path(cluster, title="film", account=f"customer-{index}", max_streams=1), {}))
        cluster.kill_processes("headend-0")
        futures = [executor.submit(reload_page, address, *start) for start in starts]
        time.sleep(2)
        cluster.start_processes("headend-0")
        failure_counts = {"resume": 0, "max_streams": 0}
        for (_, request), future in zip(starts, futures):
            status, content = future.result()
            print(request, format_response(status, content))
            failure_counts["resume" if request else "max_streams"] += status != 200
    assert not any(failure_counts.values()), f"failure_counts={failure_counts}"


def test_limit_counting_omits_stream_closed_before_open(start_cluster):
    """Close() before OnOpened must end the reservation, so that max_streams does not count the closed stream. A
    customer with max_streams=2 watches on a television. On a phone, the customer starts a title, leaves it before
    OnOpened, and starts another 3 s later. The television must play on.
    """
    cluster = start_cluster()
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 60, 1, 1))
    television, phone = LibraryPlayer(cluster), LibraryPlayer(cluster)
    television.send_commands("play film customer 2 0")
    television.wait_for_event("unit")
    phone.send_commands("admit film customer 2 0")
    closed_id = phone.wait_for_event("admitted")["stream_id"]
    phone.send_commands("start close")
    time.sleep(3)
    closed_state = get_stream_state(cluster, closed_id)
    phone.send_commands("destroy play film customer 2 20")
    phone.wait_for_event("admitted", 2)
    time.sleep(2)
    errors = [event["message"] for event in television.list_events("error")]
    assert closed_state == "stopped" and not errors, f"state={closed_state}, television errors={errors}"
