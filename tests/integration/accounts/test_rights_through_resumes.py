"""A resume, a repeated request or a player without reports takes nothing from what an earlier request has set."""

import time

from tests.support.api_calls import call_required_api, get_stream_state
from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import open_link, sign_link
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.polling import wait_until


def test_a_plain_resume_does_not_lift_the_end_of_a_rental(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    end_unix_s = int(time.time()) + 8
    stream_id = backend.admit(title="film", end_unix_s=end_unix_s).json["stream_id"]
    wait_until(lambda: time.time() >= end_unix_s, "the rental ends")
    response = backend.call("POST", stream_id, "resume")
    assert response.status == 403 and "access ended" in response.json["error"]["message"]
    wait_until(lambda: get_stream_state(cluster, stream_id) == "stopped", "the reservation ends")
    assert backend.call("POST", stream_id, "resume", body={"end_unix_s": 0}).status == 200


def test_a_repeated_request_does_not_join_a_later_viewer(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    admission = {"title": "film", "idempotency_key": "key", "admission_id": "00000000000000a1"}
    stream_id = backend.admit(**admission).json["stream_id"]
    resume = {"client_id": "00000000000000b1", "sequence": 1}
    assert [backend.call("POST", stream_id, "resume", body=resume).status for _ in range(2)] == [200, 200]
    assert backend.admit(**admission).status == 409
    assert backend.admit(title="film", idempotency_key="key", end_unix_s=4_000_000_000).status == 200
    assert backend.call("POST", stream_id, "resume", body=resume).status == 409


def test_a_title_revocation_covers_exactly_the_earlier_streams(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0, headends=2)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    stream_id = backend.admit(title="film").json["stream_id"]
    for _ in range(4):
        command = call_required_api(cluster, "POST", "/v1/commands")["command"]
        path = f"/v1/titles/film/streams?command={command}"
        call_required_api(cluster, "DELETE", path)
        assert [backend.call("GET", stream_id).json["state"] for _ in range(2)] == ["revoked"] * 2
        assert backend.call("POST", stream_id, "resume").status == 403
        stream_id = backend.admit(title="film").json["stream_id"]
        call_required_api(cluster, "DELETE", path)
        # `age_ms` dates the new viewer before the revocation, which the stream has followed.
        assert backend.call("POST", stream_id, "resume", body={"age_ms": 600_000}).status == 200


def test_a_player_without_reports_keeps_the_saved_position(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film(duration_s=60))
    playback = open_link(cluster, sign_link(cluster, title="film", account="alice"))
    playback.report_position(41, "stopped")
    HlsClient(cluster, issue_url(cluster, "film", "--account", "alice")).fetch_body("0/0/0.m4s")
    time.sleep(3)  # The nodes learn that the second stream has a viewer.
    [stream] = call_required_api(cluster, "GET", "/v1/accounts/alice/positions")["streams"]
    assert stream["stream_id"] == playback.stream_id and 38 <= stream["position_s"] <= 41
