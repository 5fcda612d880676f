"""Groups with two parities: their formation, two faults at once, and the conversion of a cluster."""

import shutil
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.cluster_state import is_admitting
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import run_program
from tests.support.stored_files import destroy_node, flip_byte, list_replica_files, wait_for_full_redundancy
from tests.support.stream_records import sum_metric


def wait_for_tolerance(cluster: LocalCluster, fault_count: int) -> None:
    def get_tolerance() -> int:
        return int(cluster.get_status()["groups"][0]["tolerable_faults"])

    wait_until(lambda: get_tolerance() == fault_count, f"the group survives {fault_count} more faults")


def read_share(cluster: LocalCluster, slot: int) -> list[bytes]:
    return [path.read_bytes() for path in list_replica_files(cluster.get_node(0, slot), "*.layer0")]


def test_two_parities_are_refused_below_seven_nodes(start_cluster: StartCluster, tmp_path: Path) -> None:
    remedy = "7 to 16 with parity_count 2"
    result = run_program("cluster", "up", tmp_path / "small", "--group-size=6", "--parity-count=2", check=False)
    assert result.returncode == 1 and remedy in result.stderr
    cluster = start_cluster(group_size=3, spares=3, gateways=0)
    assert remedy in cluster.run("groups", "add", "--parity-count=2", check=False).stderr
    for layout in ({"group_size": 17}, {"group_size": 8, "parity_count": 3}, {"parity_count": 0}):
        assert cluster.request("POST", "/v1/groups", {"count": 2} | layout).status == 400
    assert len(cluster.get_status()["groups"]) == 1


def test_status_and_metrics_count_the_faults_that_a_group_survives(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=7, parity_count=2, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    for slot, description in ((0, "2 more faults"), (3, "1 more fault"), (5, "0 more faults")):
        wait_for_tolerance(cluster, int(description[0]))
        assert f"5+2     {description}" in cluster.run("status").stdout
        metric = f'stripecast_group_tolerable_faults{{group="0",parity_count="2"}} {description[0]}\n'.encode()
        wait_until(lambda: metric in cluster.request("GET", "/metrics").body, "the gauge follows")
        assert cluster.export_title("film") == make_film().read_bytes()
        cluster.kill_node(0, slot)
    result = cluster.run("export", "film", "-o", "-", check=False)
    assert result.returncode == 1


@pytest.mark.sanitized
def test_two_lost_disks_are_rebuilt_at_once(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"headend.spare_delay_s": 1}, group_size=7, parity_count=2, spares=2, gateways=0)
    for name, film in {"one-unit": make_film(2), "long": make_film(60, 2)}.items():
        cluster.run("ingest", film, "--title", name)
    expected_shares = [read_share(cluster, slot) for slot in (1, 4)]
    for node in [destroy_node(cluster, 0, slot) for slot in (1, 4)]:
        wait_for_full_redundancy(cluster, node)
    assert [read_share(cluster, slot) for slot in (1, 4)] == expected_shares


def test_rebuild_and_scrub_do_without_corrupt_survivors(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"headend.spare_delay_s": 1}, group_size=7, parity_count=2, gateways=0)
    cluster.run("ingest", make_film(60, 2), "--title", "film")
    expected_shares = [read_share(cluster, slot) for slot in range(7)]
    for slot, offset in ((2, 0), (3, len(expected_shares[3][0]) - 1)):
        flip_byte(list_replica_files(cluster.get_node(0, slot), "*.layer0")[0], offset)
    wait_for_full_redundancy(cluster, destroy_node(cluster, 0, 0))
    cluster.run("verify", check=False)
    assert [read_share(cluster, slot) for slot in range(7)] == expected_shares
    assert cluster.get_status()["damaged_titles"] == []


def falsify_q(cluster: LocalCluster) -> tuple[Path, bytes]:
    """Changes the Q of the only unit, but not its checksum. Returns its file and the former content."""
    paths = [path for node in cluster.get_status()["nodes"] for path in list_replica_files(node, "*.layer0")]
    q_path = max(paths, key=lambda path: path.stat().st_size)  # Only Q has a trailer.
    expected_q = q_path.read_bytes()
    crc_polynomial = 0xC96C5795D7870F42 << 1 | 1  # Adding it leaves a CRC-64/XZ unchanged.
    with q_path.open("r+b") as file:  # A scrub must not see a truncated file.
        file.write((int.from_bytes(expected_q[:9], "little") ^ crc_polynomial).to_bytes(9, "little"))
    return q_path, expected_q


def test_verify_repairs_a_wrong_q_with_a_valid_checksum(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=7, parity_count=2, spares=0, gateways=0)
    cluster.run("ingest", make_film(2), "--title", "one-unit")
    q_path, expected_q = falsify_q(cluster)
    [report] = cluster.run_json("verify")
    assert (report["damaged_piece_count"], report["repaired_piece_count"]) == (1, 1)
    assert q_path.read_bytes() == expected_q


def test_periodic_scrubs_recompute_q_once_after_each_change(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"node.scrub_interval_s": 1}, group_size=7, parity_count=2, spares=0, gateways=0)
    cluster.run("ingest", make_film(2), "--title", "one-unit")

    def has_scrubs_without_chain() -> bool:
        """Waits for three scrubs of the unit, P and Q."""
        chain_count = sum_metric(cluster, "nodes", "reconstructions_total")
        limit = sum_metric(cluster, "nodes", "scrubbed_bytes_total") + 9 * make_film(2).stat().st_size
        wait_until(lambda: sum_metric(cluster, "nodes", "scrubbed_bytes_total") > limit, "the nodes have scrubbed")
        return 0 < chain_count == sum_metric(cluster, "nodes", "reconstructions_total")

    wait_until(has_scrubs_without_chain, "the checked Q is not recomputed")
    q_path, expected_q = falsify_q(cluster)
    wait_until(lambda: q_path.read_bytes() == expected_q, "a scrub has repaired Q")


def test_failed_node_is_replaced_during_the_maintenance_of_another(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=7, parity_count=2, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    cluster.run("nodes", "maintenance", cluster.get_node(0, 0)["name"])
    cluster.kill_node(0, 0)
    assert "degraded" in cluster.run("nodes", "maintenance", cluster.get_node(0, 1)["name"], check=False).stderr
    failed_node = destroy_node(cluster, 0, 2)
    wait_for_tolerance(cluster, 0)
    cluster.run("nodes", "replace", failed_node["name"])
    wait_for_tolerance(cluster, 1)
    cluster.kill_node(0, 3)
    assert cluster.export_title("film") == make_film().read_bytes()


@pytest.mark.parametrize("loses_etcd", [False, True])
def test_records_outlast_two_dead_nodes_and_a_crash_of_all_others(
    start_cluster: StartCluster, make_film: MakeFilm, loses_etcd: bool
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 1}, group_size=7, parity_count=2, spares=0)
    for name in ("film", "deleted"):
        cluster.run("ingest", make_film(), "--title", name)
    backend = Backend(cluster)
    earlier_ids = [backend.admit(title="film", start_s=4, account="early").json["stream_id"] for _ in range(7)]
    dead_names = [cluster.kill_node(0, slot)["name"] for slot in (0, 1)]
    wait_for_tolerance(cluster, 0)
    later_id = backend.admit(title="film", start_s=8).json["stream_id"]
    urls = [cluster.request("POST", "/v1/urls", {"title": "film"}).json for _ in range(2)]
    cluster.run("accounts", "revoke-url", urls[0]["link_id"])
    cluster.run("delete", "deleted")

    names = ["etcd-0", "headend-0", "gateway-0", *(f"node-{i}" for i in range(7) if f"node-{i}" not in dead_names)]
    cluster.kill_processes(*names)
    if loses_etcd:
        shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes(*names)

    wait_until(lambda: is_admitting(cluster), "the group admits viewers", 60)
    assert cluster.list_title_names() == ["film"]
    assert cluster.export_title("film") == make_film().read_bytes()
    assert [backend.call("POST", stream_id, "resume").json["start_s"] for stream_id in earlier_ids] == [4] * 7
    assert backend.call("POST", later_id, "resume").json["start_s"] == 8
    assert len(cluster.run_json("accounts", "positions", "early")) == 1
    assert [cluster.request("GET", cluster.gateway_url + url["hls_path"], role=None).status for url in urls] == [
        403,
        200,
    ]


def test_cluster_converts_from_one_parity_to_two_while_viewers_play(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    """Follows "Convert a cluster to dual parity" in docs/runbooks.md."""
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 1}, spares=12, gateways=0)
    films = {"one-unit": make_film(2), "short": make_film(), "long": make_film(30, 2)}
    for name, film in films.items():
        cluster.run("ingest", film, "--title", name)
    stopped = cluster.play("long")
    stopped.wait_for_unit(2)
    stopped.kill()
    playback = cluster.play("long", output=tmp_path / "played.mp4")
    playback.wait_for_unit(0)

    cluster.run("groups", "add", "--group-size", 12, "--parity-count", 2)
    cluster.run("groups", "drain", 0, "--wait")
    cluster.run("groups", "remove", 0)

    playback.assert_ends_without_stall()
    assert (tmp_path / "played.mp4").read_bytes() == films["long"].read_bytes()
    assert [(group["size"], group["tolerable_faults"]) for group in cluster.get_status()["groups"]] == [(12, 2)]
    assert [report["damaged_piece_count"] for report in cluster.run_json("verify")] == [0] * len(films)
    for slot in (0, 7):
        cluster.kill_node(1, slot)
    for name, film in films.items():
        assert cluster.export_title(name) == film.read_bytes()
    start_s = Backend(cluster).call("POST", stopped.stream_id, "resume").json["start_s"]
    assert round(start_s) in (2 * stopped.unit_indexes[-1], 2 * stopped.unit_indexes[-2])


def test_local_cluster_grows_with_groups_of_another_layout(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    result = run_program("cluster", "up", cluster.directory, "--group-size=7", "--detach", check=False)
    assert result.returncode == 1 and "without more --groups" in result.stderr
    cluster.up(groups=2, group_size=7, parity_count=2)
    cluster.down()
    cluster.up({"headend.reserved_faults": 1})
    status = cluster.get_status()
    layouts = [(group["size"], group["parity_count"], group["reserved_faults"]) for group in status["groups"]]
    assert layouts == [(3, 1, 1), (7, 2, 1)] and len(status["nodes"]) == 10
