"""`groups abandon` removes a group that has lost too many disks."""

import shutil
import signal
import time

import pytest

from tests.support.api_calls import count_replicas, fail_nodes, list_group_nodes, list_replica_groups, poll_status
from tests.support.disks import fail_disks, move_data_to_loop_devices
from tests.support.etcd_faults import wipe_etcd
from tests.support.media_files import compute_sha256, generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.tcp_proxies import spawn_cli_through_proxy
from tests.support.title_transfers import attempt_ingest, export_sha256, ingest_title

HEADENDS = ["headend-0", "headend-1"]


def add_group(cluster):
    wait_until(lambda: [node["state"] for node in poll_status(cluster)["nodes"]] == ["spare"] * 8, "eight spares", 30)
    for _ in range(3):
        result = cluster.attempt("groups", "add")
        print("groups add:", result.returncode, (result.stdout + result.stderr).strip())
        if result.returncode == 0:
            return True
    return False


def test_abandonment_of_last_group_allows_new_group(start_cluster):
    """Two disks of the only group are lost, and the operator follows "Abandon a lost group" in docs/runbooks.md. The
    head-end restarts, as when the machines are switched off to install new disks, and the two nodes start with
    empty disks.
    Expected: `groups add` forms a group from the eight spares, and the title can be ingested again.
    """
    lost_nodes = ["node-2", "node-5"]
    cluster = start_cluster(spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    ingest_title(cluster, "film", film)
    cluster.kill_processes(*lost_nodes)
    wait_until(lambda: cluster.attempt("groups", "abandon", 0, "--accept-data-loss").returncode == 0, "abandonment", 40)
    wait_until(lambda: not poll_status(cluster)["groups"], "removal of the group", 20)
    for name in lost_nodes:
        shutil.rmtree(cluster.directory / "data" / name)
        (cluster.directory / "data" / name).mkdir()
    cluster.start_processes(*lost_nodes)
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0")
    is_added = add_group(cluster)
    is_saved = is_added and attempt_ingest(cluster, film, "--title", "film")[0]
    if not is_added:
        wipe_etcd(cluster)
        print("is_added after a wipe of etcd:", add_group(cluster))
    assert is_saved, f"is_added={is_added} is_saved={is_saved}"


def list_dead_headends(cluster):
    return [name for name in HEADENDS if not cluster.get_process_id(name)]


def test_abandonment_keeps_headends_running_with_prepared_title(start_cluster):
    """A title is prepared for an audience that fits in its own group. Two nodes of that group die, and the operator
    follows "Abandon a lost group" in docs/runbooks.md.
    Expected: the head-ends keep running, and the title of the other group is listed and exported.
    """
    cluster = start_cluster(groups=2, headends=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    for title in ("premiere", "other"):
        ingest_title(cluster, title, film)
    cluster.run("titles", "prepare", "premiere", "--viewers", 100)
    [lost_group] = list_replica_groups(cluster, "premiere")
    assert lost_group not in list_replica_groups(cluster, "other"), "both titles are in one group"
    cluster.kill_processes(*list_group_nodes(cluster, lost_group)[:2])
    wait_until(
        lambda: cluster.attempt("groups", "abandon", lost_group, "--accept-data-loss").returncode == 0,
        "abandonment",
        40,
    )
    poll_until(lambda: list_dead_headends(cluster) == HEADENDS, 15)
    first_dead = list_dead_headends(cluster)
    print("dead after the abandonment:", first_dead)
    cluster.start_processes(*first_dead)
    time.sleep(12)
    second_dead = list_dead_headends(cluster)
    print("exit statuses of the restarted head-ends:", [child.poll() for child in cluster.children])
    is_exact = export_sha256(cluster, "other") == compute_sha256(film)
    assert (
        not first_dead and not second_dead and is_exact
    ), f"dead={first_dead} dead_after_restart={second_dead} is_exact={is_exact}"


def test_abandonment_succeeds_after_two_disk_swaps(start_cluster):
    """Trigger: two nodes of a group restart with empty disks. `titles --damaged` lists the group's title, its export
    fails, and the operator follows "Abandon a lost group" in docs/runbooks.md.
    Expected: the group is abandoned, because "a group that has lost too many disks cannot be drained".
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 20, 0.3, 1))
    [group] = list_replica_groups(cluster, "film")
    node_names = list_group_nodes(cluster, group)[:2]
    cluster.kill_processes(*node_names)
    for name in node_names:
        shutil.rmtree(cluster.directory / "data" / name)
        (cluster.directory / "data" / name).mkdir()
    cluster.start_processes(*node_names)
    time.sleep(22)
    assert "film" in cluster.attempt("titles", "--damaged").stdout, "the title is not damaged"
    assert export_sha256(cluster, "film", timeout_s=8).startswith("error"), "the title is readable"
    result = cluster.attempt("groups", "abandon", group, "--accept-data-loss")
    assert result.returncode == 0, f"exit status {result.returncode}: {result.stderr}"


@pytest.mark.isolated
def test_abandonment_succeeds_with_running_node_on_failed_disk(start_cluster):
    """Trigger: two nodes of a group of three die, and the disk of the third fails while its process runs on. A title
    is then saved in the other group, which changes the catalog's stamp.
    Expected: `groups abandon` succeeds.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 6, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    names = list_group_nodes(cluster, 1)
    move_data_to_loop_devices(cluster, names[:1], 2)
    time.sleep(3)
    fail_disks(cluster, names[:1])
    fail_nodes(cluster, *names[1:])
    ingest_title(cluster, "c", film)
    time.sleep(5)
    result = cluster.attempt("groups", "abandon", 1, "--accept-data-loss")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.isolated
def test_abandonment_succeeds_with_two_failed_disks(start_cluster):
    """Trigger: the file systems of two nodes of one group fail, and the catalog does not change afterwards.
    Expected: `groups abandon` succeeds, since `status` shows the group as `unavailable` and no drain can end.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 6, 0.3, 1)
    for title in "ab":
        ingest_title(cluster, title, film)
    names = list_group_nodes(cluster, 1)[:2]
    move_data_to_loop_devices(cluster, names, 2)
    time.sleep(5)
    fail_disks(cluster, names)
    time.sleep(10)
    print("redundancy:", poll_status(cluster)["groups"][1]["redundancy"])
    print("titles --damaged:", cluster.attempt("titles", "--damaged").stdout)
    result = cluster.attempt("groups", "abandon", 1, "--accept-data-loss")
    assert result.returncode == 0, result.stdout + result.stderr


def test_abandonment_allows_new_group_and_restore(start_cluster):
    """Trigger: the only group loses two disks and is abandoned as in docs/runbooks.md. The head-end restarts before
    `groups add`, for example while the operator waits for new disks.
    Expected: `groups add` forms a group from the eight spares, and `ingest` restores the backup.
    """
    attempt_count = 3
    cluster = start_cluster(spares=0, gateways=0)
    film, backup_path = generate_film(cluster, "film.ts", 20, 0.3, 1), cluster.directory / "film.stripecast"
    ingest_title(cluster, "film", film)
    cluster.run("export", "film", "--backup", "-o", backup_path)
    node_names = list_group_nodes(cluster, 0)[-2:]
    cluster.kill_processes(*node_names)
    wait_until(lambda: cluster.attempt("groups", "abandon", 0, "--accept-data-loss").returncode == 0, "abandon", 40, 1)
    for name in node_names:
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.start_processes(*node_names)
    wait_until(lambda: poll_status(cluster).get("spare_count") == 8, "8 spares", 30)
    cluster.kill_processes("headend-0")
    cluster.start_processes("headend-0")
    wait_until(lambda: poll_status(cluster).get("spare_count") == 8, "8 spares after the restart", 30)
    for attempt_index in range(attempt_count):
        result = cluster.attempt("groups", "add")
        print(f"attempt {attempt_index}: exit status {result.returncode}", result.stderr.strip())
        if result.returncode == 0:
            result = cluster.attempt("ingest", backup_path)
            break
    is_restored = result.returncode == 0 and export_sha256(cluster, "film") == compute_sha256(film)
    if not is_restored:
        wipe_etcd(cluster)
        retry = cluster.attempt("groups", "add")
        print(f"after a wipe of etcd: exit status {retry.returncode}", retry.stderr.strip())
    assert is_restored, result.stdout + result.stderr


@pytest.mark.isolated
def test_abandonment_keeps_version_of_failed_replacement(start_cluster):
    """Version 1 is in group 0. `ingest --replace` uploads to group 1, whose nodes die just before the publish request
    reaches the head-end; a proxy fixes that order. The command exits 1, and the operator abandons group 1.
    Expected: version 1, the only acknowledged one, is exported, because "titles with a replica in another group
    stay".
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    old_film, new_film = (generate_film(cluster, f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    ingest_title(cluster, "film", old_film)
    assert list_replica_groups(cluster, "film") == [0], "the first title is not in group 0"
    lost_nodes = list_group_nodes(cluster, 1)

    def kill_group_at_trigger(data):
        if (b"/publish") in data and lost_nodes:
            cluster.kill_processes(*lost_nodes)
            lost_nodes.clear()
        return True

    ingest = spawn_cli_through_proxy(cluster, kill_group_at_trigger, "ingest", new_film, "--title", "film", "--replace")
    acknowledged_film = new_film if ingest.wait(180) == 0 else old_film
    assert not lost_nodes, "the proxy saw no trigger"
    print("exit status of the replacement:", ingest.returncode)
    wait_until(lambda: cluster.attempt("groups", "abandon", 1, "--accept-data-loss").returncode == 0, "abandonment", 40)
    time.sleep(8)
    digest = export_sha256(cluster, "film")
    is_exact = digest == compute_sha256(acknowledged_film)
    replica_counts = count_replicas(cluster)
    assert is_exact, f"is_exact={is_exact} ({digest}) replica_counts={replica_counts}"


@pytest.mark.isolated
def test_abandonment_keeps_old_version_after_partial_return(start_cluster):
    """Version 1 is in group 0. `ingest --replace` uploads to group 1, whose nodes die just before the publish request
    reaches the head-end; a proxy fixes that order. The command hangs, and the operator interrupts it. Six nodes of
    group 1 return and two do not, so version 2 is unreadable, and the operator abandons group 1.
    Expected: version 1, the only acknowledged one, is exported. docs/design/catalog.md: "If that group had the only
    replica of a replacement that was not acknowledged, the previous version is current again."
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    old_film, new_film = (generate_film(cluster, f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    ingest_title(cluster, "film", old_film)
    assert list_replica_groups(cluster, "film") == [0], "the first title is not in group 0"
    node_names, killed_names = list_group_nodes(cluster, 1), []

    def kill_group_at_publish(data):
        if b"/publish" in data and not killed_names:
            cluster.kill_processes(*node_names)
            killed_names.extend(node_names)
        return True

    ingest = spawn_cli_through_proxy(cluster, kill_group_at_publish, "ingest", new_film, "--title", "film", "--replace")
    wait_until(lambda: killed_names, "publish request", 30)
    time.sleep(5)
    ingest.send_signal(signal.SIGINT)
    assert ingest.wait(30) != 0, "the replacement was acknowledged"
    print(f"the replacement exited with status {ingest.returncode}; replica_counts={count_replicas(cluster)}")
    cluster.start_processes(*node_names[:6])
    time.sleep(8)
    print("replica_counts before the abandonment:", count_replicas(cluster))
    abandonment = ["groups", "abandon", 1, "--accept-data-loss"]
    wait_until(lambda: cluster.attempt(*abandonment).returncode == 0, "abandonment", 40)
    time.sleep(5)
    digest = export_sha256(cluster, "film")
    is_exact = digest == compute_sha256(old_film)
    replica_counts = count_replicas(cluster)
    assert is_exact, f"is_exact={is_exact} ({digest}) replica_counts={replica_counts}"
