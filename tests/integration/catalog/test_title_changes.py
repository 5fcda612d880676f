"""Concurrent and repeated changes of titles."""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time
import unicodedata

import pytest

from tests.support.api_calls import (
    count_replicas,
    fetch_title_names,
    fill_group,
    find_distinct_owners,
    list_group_nodes,
    poll_status,
    wait_for_redundancy,
)
from tests.support.config_files import get_port
from tests.support.media_files import compute_sha256, generate_film
from tests.support.packet_filters import drop_headend_packets, restart_headends_with_group_ids
from tests.support.players import Player
from tests.support.polling import poll_until, wait_until
from tests.support.programs import run_command
from tests.support.tcp_proxies import TcpProxy, spawn_cli_through_proxy
from tests.support.title_transfers import export_sha256, ingest_title, ingest_two_renditions


def change_title_after_publish(cluster, title, film, ingest_options, later_command):
    """Returns the result of export_sha256 after both commands have ended."""
    is_publishing, is_published, is_changed = threading.Event(), threading.Event(), threading.Event()

    def withhold_publish_response(data):
        if b"/publish" in data:
            is_publishing.set()
        elif is_publishing.is_set() and not is_published.is_set() and b'"title_id"' in data:
            is_published.set()
            is_changed.wait()
            return False
        return True

    ingest = spawn_cli_through_proxy(
        cluster, withhold_publish_response, "ingest", film, "--title", title, *ingest_options
    )
    assert is_published.wait(30), "the proxy saw no publish response"
    assert export_sha256(cluster, title) == compute_sha256(film), "the first ingest is not visible"
    cluster.run(*later_command)
    time.sleep(3)
    is_changed.set()
    print(f"{title}: the first ingest exited with status {ingest.wait(90)}")
    return export_sha256(cluster, title)


@pytest.mark.isolated
def test_title_changes_are_not_undone_by_repeated_publish(start_cluster):
    """A proxy withholds one successful publish response. Another client sees the new version, and replaces the title
    with a corrected film in one case and deletes it in the other; both commands exit 0. The proxy closes the
    connection 3 s later.
    Expected: the first ingest takes effect once, so the corrected film stays, and the deleted title stays deleted.
    """
    cluster = start_cluster(spares=0, gateways=0)
    original, flawed, corrected = (
        generate_film(cluster, f"{name}.ts", 20, 0.3, seed)
        for seed, name in enumerate(("original", "flawed", "corrected"), start=1)
    )
    names_by_digest = {compute_sha256(film): film.stem for film in (original, flawed, corrected)}
    ingest_title(cluster, "replaced", original)
    replacement = ["ingest", corrected, "--title", "replaced", "--replace"]
    digest = change_title_after_publish(cluster, "replaced", flawed, ["--replace"], replacement)
    change_title_after_publish(cluster, "deleted", flawed, [], ["delete", "deleted"])
    content, titles = names_by_digest.get(digest, digest), fetch_title_names(cluster)
    assert content == "corrected" and titles == ["replaced"], f"content={content} titles={titles}"


def test_title_changes_normalize_names(start_cluster):
    """A title is saved under a decomposed (NFD) name, as a file name from macOS has. The operator types the composed
    form.
    Expected: both commands find the title, as `export` does.
    """
    saved_name = unicodedata.normalize("NFD", "Am\u00e9lie")
    typed_name = unicodedata.normalize("NFC", saved_name)
    cluster = start_cluster(spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 20, 0.3, 1)
    ingest_title(cluster, saved_name, film)
    assert export_sha256(cluster, typed_name) == compute_sha256(film), "export by the typed name"
    preparation = cluster.attempt("titles", "prepare", typed_name, "--viewers", 100)
    cluster.run("titles", "prepare", saved_name, "--viewers", 100)
    release = cluster.attempt("titles", "release", typed_name)
    print(preparation.stderr.strip(), release.stderr.strip())
    statuses = [preparation.returncode, release.returncode]
    assert statuses == [0, 0], statuses


@pytest.mark.isolated
def test_title_changes_succeed_with_split_headends(start_cluster):
    """Trigger: one link between two head-ends fails. Both reach etcd and every node, so each keeps its group. A title
    has a viewer in each group, of its old and its new version. The client knows both head-ends.
    Expected: `delete` exits 0; each owner reads each change from etcd within 0.2 s.
    """
    cluster = start_cluster(headends=2, groups=2, group_size=4, spares=0, gateways=0)
    film, new_film = (generate_film(cluster, f"film-{seed}.ts", 200, 0.1, seed) for seed in (1, 2))
    ingest_title(cluster, "film", film)
    restart_headends_with_group_ids(cluster, 2)
    time.sleep(12)
    wait_until(lambda: find_distinct_owners(cluster), "distinct owners", 60)
    Player(cluster, "film")
    time.sleep(2)
    ingest_title(cluster, "film", new_film, "--replace")
    Player(cluster, "film")
    time.sleep(2)
    assert count_replicas(cluster) == {0: 1, 1: 1}, "the versions are not in different groups"
    drop_headend_packets(cluster, 0, ["headend-1"])
    drop_headend_packets(cluster, 1, ["headend-0"])
    time.sleep(3)
    result = cluster.attempt("delete", "film")
    titles = fetch_title_names(cluster)
    assert result.returncode == 0, f"exit status {result.returncode} with titles={titles}: {result.stderr}"


class SynchronizingProxy(TcpProxy):
    barrier = None

    def delay_data(self, data):
        if b"/ingests HTTP/" in data:
            with contextlib.suppress(threading.BrokenBarrierError):
                self.barrier.wait(timeout=1)


@pytest.mark.isolated
def test_title_changes_create_one_title_for_accented_name(start_cluster):
    """A proxy holds the request that begins one ingest until the other's has arrived. The test makes five attempts.
    Expected: one title for each name, because a name finds its title in either normalization.
    """
    cluster = start_cluster(group_size=3, spares=0)
    films = [generate_film(cluster, f"{seed}.mp4", 10, 0.3, seed) for seed in (1, 2)]
    proxy = SynchronizingProxy(get_port(cluster.headend_addresses[0]))
    arguments = ["--headend", f"http://127.0.0.1:{proxy.port}", "ingest"]
    for index in range(5):
        proxy.barrier = threading.Barrier(2)
        names = [unicodedata.normalize(form, f"caf\u00e9-{index}") for form in ("NFC", "NFD")]
        ingests = [
            cluster.spawn_cli(*arguments, film, "--title", name, stdout=subprocess.DEVNULL)
            for film, name in zip(films, names)
        ]
        print("exit statuses:", [ingest.wait(60) for ingest in ingests])
    title_count = len(fetch_title_names(cluster))
    assert title_count == 5, f"title_count={title_count}"


def test_title_changes_keep_subtitles_of_concurrent_ingest(start_cluster):
    """An ingest that exits 0 must have saved its subtitle file, or must say that it left the file out. Two clients
    save one film under one name at the same time. Only the slower one has a subtitle file; SIGSTOP holds it in its
    upload until the other has finished.
    """
    cue_text = "Only the slower client has this cue"
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.mp4", 30, 24, 1)
    directory = cluster.directory / "with-subtitles"
    directory.mkdir()
    (directory / "film.mp4").hardlink_to(film)
    (directory / "film.en.srt").write_text(f"1\n00:00:00,500 --> 00:00:01,500\n{cue_text}\n")
    ingest = cluster.spawn_cli("ingest", directory, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: any(cluster.directory.glob("data/*/replicas/*")), "start of the upload", 30, 0.001)
    ingest.send_signal(signal.SIGSTOP)
    assert fetch_title_names(cluster) == [], "the slower client is stopped before it publishes"
    cluster.run("ingest", film)
    ingest.send_signal(signal.SIGCONT)
    output, diagnostics = ingest.communicate(timeout=40)
    cluster.run("export", "film", "--backup", "-o", cluster.directory / "film.backup")
    has_cue = cue_text.encode() in (cluster.directory / "film.backup").read_bytes()
    [entry] = json.loads(output) if ingest.returncode == 0 else [{}]
    assert ingest.returncode != 0 or has_cue or "film.en.srt" in diagnostics, (
        f"exit_status={ingest.returncode} result={entry.get('result')} warnings={entry.get('warnings')}"
        f" has_cue={has_cue} stderr={diagnostics!r}"
    )


def get_replicas(cluster):
    """Returns the replica of each rendition's video track."""
    location = cluster.call_api("GET", "/v1/titles/film")[1]
    replicas = {entry["replica"]["track"]: entry["replica"] for entry in location["replicas"]}
    return [replicas[rendition["export_tracks"][0]] for rendition in location["title"]["renditions"]]


def test_title_changes_keep_layers_beside_damaged_rendition(start_cluster):
    """A title with two renditions is prepared, which gives the high one mirror layers. One node of eight is down for a
    while, and `verify` finds corrupt pieces of rendition 0 on another. `reclaim_delay_s` is 1.
    Expected: the intact rendition 1 keeps its mirror level.
    """
    cluster = start_cluster({"headend.catalog.reclaim_delay_s": 1}, spares=0, gateways=0)
    ingest_two_renditions(cluster, "film", 30)
    print(cluster.attempt("titles", "prepare", "film", "--viewers", 100000).stderr.strip())
    replicas = get_replicas(cluster)
    level = replicas[1]["mirror_level"]
    assert level > 0, f"replicas={replicas}"
    names = list_group_nodes(cluster, 0)
    cluster.kill_processes(names[0])
    [path] = (cluster.directory / "data" / names[1]).glob(f"replicas/*-{replicas[0]['replica_id']}.layer0")
    with open(path, "r+b") as layer_file:
        layer_file.write(bytes(path.stat().st_size))
    time.sleep(2)
    result = cluster.attempt("verify", "film")
    print(result.stdout, result.stderr)
    poll_until(lambda: get_replicas(cluster)[1]["mirror_level"] < level, 10)
    final_level = get_replicas(cluster)[1]["mirror_level"]
    print(cluster.call_api("GET", "/v1/titles/film/preparation"))
    assert final_level == level, f"mirror_level={final_level}"


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("peak", marks=pytest.mark.slow)])
def test_title_changes_evict_idle_mirrors_for_ingest(start_cluster, variant):
    """Eight disks of 32 MiB hold 16 titles. Two are prepared for a premiere and released. No viewer exists, and
    `reclaim_delay_s` is 1. Titles and parity leave enough space for a 17th title.
    Expected: its ingest succeeds within 15 s. Variant "peak": viewers fill the group and leave, instead of the
    preparations.
    """
    cluster = start_cluster(
        {"headend.catalog.reclaim_delay_s": 1, "headend.admission.reconnect_grace_s": 4},
        spares=0,
        gateways=0,
        link_mbit=100,
    )
    names = list_group_nodes(cluster, 0)
    cluster.down()
    for name in names:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=32m", "none", directory)
        cluster.mount_points.append(directory)
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.up()
    wait_for_redundancy(cluster, 1)
    film = generate_film(cluster, "film.mp4", 56, 1.6, 1)
    for index in range(16):
        ingest_title(cluster, f"film-{index}", film)
    print(cluster.attempt("catalog", "summary").stdout)
    if variant == "peak":
        for index in range(4):
            fill_group(cluster, f"film-{index}", 50)
            wait_until(lambda: poll_status(cluster)["groups"][0]["admitted_viewers"] == 0, "end of the peak", 20)
    else:
        for title in ("film-0", "film-1"):
            print(cluster.attempt("titles", "prepare", title, "--viewers", 100000).stderr.strip())
            cluster.run("titles", "release", title)
    time.sleep(2)
    results = []

    def is_saved():
        results.append(cluster.attempt("ingest", film, "--title", "new"))
        return results[-1].returncode == 0

    is_fixed = poll_until(is_saved, 15, 2)
    print(cluster.attempt("catalog", "summary").stdout)
    assert is_fixed, results[-1].stdout + results[-1].stderr


@pytest.mark.isolated
@pytest.mark.slow
def test_title_changes_report_refused_layer(start_cluster):
    """Eight disks of 32 MiB hold titles with units of about 2 MB. The placement is random, so a run can pass by
    chance.
    Expected: each command exits within 20 s.
    """
    cluster = start_cluster(spares=0, gateways=0, link_mbit=100)
    names = list_group_nodes(cluster, 0)
    cluster.down()
    for name in names:
        directory, backup = cluster.directory / "data" / name, cluster.directory / f"{name}-backup"
        directory.rename(backup)
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=32m", "none", directory)
        cluster.mount_points.append(directory)
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.up()
    wait_for_redundancy(cluster, 1)
    film = generate_film(cluster, "film.mp4", 12, 7.5, 1)
    for index in range(16):
        if cluster.attempt("ingest", film, "--title", f"film-{index}").returncode != 0:
            break
    statuses = [
        cluster.attempt("titles", "prepare", f"film-{index}", "--viewers", 100000, timeout_s=20).returncode
        for index in range(5)
    ]
    assert max(statuses) <= 1, statuses
