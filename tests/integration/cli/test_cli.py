"""The CLI's titles, errors and configuration files."""

import hashlib
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY, run_program
from tests.support.title_tracks import assert_same_media, check_export_hashes, export_to_file


def assert_fails_with(result: subprocess.CompletedProcess[str], expected_message: str) -> None:
    assert result.returncode in (1, 2), result
    assert expected_message in result.stderr, result
    assert result.stdout == ""


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("", "a command is required"),
        ("statsu", "not expected: statsu"),
        ("titles --cluster missing", "missing is not a cluster directory"),
        ("titles --config missing.toml", "cannot open missing.toml: No such file"),
        ("cluster down missing", "missing is not a cluster directory"),
        ("cluster up new --groups 0", "--groups: 0 is not from 1 to"),
        ("cluster up new --group-size 2", "--group-size: 2 is not from 3 to"),
        ("cluster up new --spares -1", "--spares: -1 is not from 0 to"),
        ("cluster up . --set node.cache=1", "node.cache: unknown key"),
        ("play -o output", "TITLE or --resume is required"),
        ("play film -o output --from nan", "--from: nan is not from 0 to"),
        ("play film -o output --resume 1", "excludes"),
        ("export film -o .", "is not a file name"),
        ("groups abandon 1 --accept-data-loss=no", "it is false"),
        ("groups abandon 1 --accept-data-loss=", "the value is empty"),
        ("groups abandon 1 --accept-data-loss={}", "the value is empty"),
        ("nodes replace node-1 --force={}", "the value is empty"),
        ("nodes replace node-1 --force=", "the value is empty"),
        ("groups drain 010", "without leading zeros"),
        ("size --viewers 012000", "without leading zeros"),
        ("nodes maintenance node-1 --duration 0900", "without leading zeros"),
        ("token server", "server not in"),
        ("size --viewers 10 --link-mbit 1", "admit no stream of 4 Mbit/s"),
        ("certificates issue . --name ../x --host a", "invalid certificate name"),
        ("certificates issue . --name x --host a,b", "invalid host"),
    ],
)
def test_invalid_command_names_the_cause_and_writes_nothing(
    command_line: str, expected_message: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    assert_fails_with(run_program(*command_line.split(), check=False), expected_message)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("server", ["node", "headend", "gateway"])
def test_daemon_accepts_its_example_and_locates_an_error(server: str, tmp_path: Path) -> None:
    example = REPOSITORY / "packaging" / "config" / f"{server}.toml"
    run_program("--config", example, "--check", program=f"stripecast-{server}")
    invalid_file = tmp_path / "invalid.toml"
    invalid_file.write_text("[tls]\nmode = true\n")
    result = run_program("--config", invalid_file, program=f"stripecast-{server}", check=False)
    assert_fails_with(result, "invalid.toml:2: tls.mode: expected a string")


@pytest.mark.parametrize("server", ["node", "headend", "gateway"])
def test_every_configuration_key_is_documented(server: str, tmp_path: Path) -> None:
    def list_keys(prefix: str) -> list[str]:
        (tmp_path / "probe.toml").write_text(f"{prefix}unknown = 1")
        result = run_program(
            "--config", tmp_path / "probe.toml", "--check", program=f"stripecast-{server}", check=False
        )
        return re.findall(r"\w+", result.stderr.partition("expected one of")[2])

    documented_keys = re.findall(r"`(\w+)`", (REPOSITORY / "docs" / "configuration.md").read_text())
    keys = {key for table in list_keys("") for key in list_keys(f"{table}.") or [table]}
    assert "ca_file" in keys
    assert keys - set(documented_keys) == set()


def test_titles_lists_checksums_and_a_missing_title_is_an_error(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("STRIPECAST_CLUSTER", str(cluster.directory))
    film = make_film()
    run_program("ingest", film)
    [title] = json.loads(run_program("titles", "--json").stdout)
    assert title["sha256"] == title["source_sha256"] == hashlib.sha256(film.read_bytes()).hexdigest()
    assert (title["name"], title["unit_count"], round(title["duration_s"])) == (film.stem, 8, 16)
    assert cluster.run_json("verify")[0]["checked_bytes"] > film.stat().st_size

    run_program("delete", film.stem)
    output = tmp_path / "output"
    output.write_text("previous")
    for command in (["delete"], ["url"], ["play", "-o", str(output)], ["export", "-o", str(output)]):
        assert_fails_with(run_program(*command, film.stem, check=False), f'"{film.stem}"')
    assert output.read_text() == "previous"


def test_interrupted_export_keeps_the_existing_file(cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    output = tmp_path / "exports" / "film.mp4"
    output.parent.mkdir()
    output.write_text("previous")
    cluster.kill_node(0, 0)
    cluster.kill_node(0, 1)
    with subprocess.Popen(cluster.make_command("export", "film", "-o", output)) as export:
        wait_until(lambda: len(list(output.parent.iterdir())) == 2, "the export has a temporary file")
        export.terminate()
    assert export.returncode != 0
    assert cluster.run("export", "film", "-o", output, check=False).returncode == 1
    assert [path.read_text() for path in output.parent.iterdir()] == ["previous"]

    cluster.up()
    cluster.run("export", "film", "-o", output)
    assert [path.read_bytes() for path in output.parent.iterdir()] == [make_film().read_bytes()]


@pytest.mark.sanitized
def test_directory_ingest_continues_after_a_failure_and_resumes(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    library = tmp_path / "library"
    (library / "series").mkdir(parents=True)
    for name in ("a.mp4", "a.ts", "series/a.MP4", ".hidden.mp4"):
        shutil.copy(make_film(), library / name)
    for name in ("broken.mp4", "notes.txt"):
        (library / name).write_text("not a video")

    result = cluster.run("ingest", f"{library}/", "--json", "--jobs", 3, check=False)
    assert result.returncode == 1 and "2 of 4 titles were not saved" in result.stderr
    assert all(name in result.stderr for name in ("a.ts", "broken.mp4", "notes.txt"))
    assert [entry["result"] for entry in json.loads(result.stdout)] == ["saved", "failed", "failed", "saved"]

    (library / "a.ts").replace(library / "broken.mp4")
    results = {entry["name"]: entry["result"] for entry in cluster.run_json("ingest", library)}
    assert results == {"a": "already_saved", "broken": "saved", "series/a": "already_saved"}


def test_replacement_needs_its_flag_and_several_files_become_renditions(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    encodes = [make_film(bitrate_mbit=0.5), make_film()]
    assert_fails_with(cluster.run("ingest", *encodes, "--title", "film", check=False), "exists")
    assert cluster.export_title("film") == make_film().read_bytes()

    cluster.run("ingest", *encodes, "--title", "film", "--replace")
    for index, encode in enumerate(encodes):
        assert_same_media(encode, export_to_file(cluster, "film", tmp_path / "output", "--rendition", index))
    check_export_hashes(cluster, "film")


def test_title_names_work_or_are_refused(cluster: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film(duration_s=2)
    names = [
        'it\'s "quoted"',
        "../../up",
        "<b>&amp;</b>",
        "七人の侍 مرحبا",
        "100% a+b?c=d#e",
        "-x",
        "[a,b]",
        "{} \\",
        "x" * 255,
    ]
    for name in names:
        cluster.run("ingest", film, f"--title={name}")
    assert cluster.list_title_names() == sorted(names)
    for name, playback in [(name, cluster.play("--", name)) for name in names]:
        playback.assert_ends_without_stall()
        assert cluster.export_title(name) == film.read_bytes()
        HlsClient(cluster, issue_url(cluster, "--", name)).fetch_body("0/0/0.m4s")
        assert cluster.run_json("verify", "--", name)[0]["name"] == name
        cluster.run("delete", "--", name)

    for name in ("", "..", "two\nlines", "\x1b[2J", "x" * 256, os.fsdecode(b"latin-1 \xe9")):
        assert_fails_with(cluster.run("ingest", film, "--title", name, check=False), "invalid title name")
    assert cluster.list_title_names() == []


def test_progress_bar_shows_only_on_a_terminal(cluster: LocalCluster, make_film: MakeFilm) -> None:
    assert cluster.run("ingest", make_film(), "--title", "piped").stderr == ""
    reader, terminal = os.openpty()
    subprocess.run(cluster.make_command("ingest", make_film()), stderr=terminal, check=True)
    os.close(terminal)
    with open(reader, "rb", buffering=0) as output:
        assert re.search(rb"Saving \[[# ]+\] +\d+%", output.read(4096))


def test_size_follows_the_tighter_of_viewers_and_storage() -> None:
    def compute_size(*arguments: object) -> dict[str, int]:
        return dict(
            json.loads(run_program("size", "--json", "--viewers", 12000, "--link-mbit", 2500, *arguments).stdout)
        )

    size = compute_size()
    assert size["viewer_capacity"] - size["viewers_per_group"] < 12000 <= size["viewer_capacity"]
    assert size["viewers_per_group"] < compute_size("--mirror-level", 2)["viewers_per_group"] < 7 * 2500 / 4
    assert compute_size("--library-tb", 630, "--disk-tb", 9)["groups"] == 12


def test_size_counts_the_reads_of_a_hard_disk() -> None:
    def count_viewers(*arguments: object) -> int:
        result = run_program("size", "--json", "--viewers", 1, "--bitrate-mbit", 0.4, "--disk-mib-s", 200, *arguments)
        return int(json.loads(result.stdout)["viewers_per_group"])

    # Seven survivors at 87%; every 2 s, 1.375 reads of video and 1.75 of audio.
    assert count_viewers() == count_viewers("--disk-iops", 100) == pytest.approx(7 * 87 * 2 / 3.125, rel=0.1)
    assert count_viewers("--interleaved") == pytest.approx(7 * 87 * 2 / 1.375, rel=0.1)
    assert count_viewers("--disk-iops", 90000) > 30 * count_viewers()


def test_size_compares_the_layouts_and_their_probabilities_of_loss() -> None:
    arguments = ["size", "--viewers", 50000, "--group-size", 12, "--parity-count", 2]
    size = json.loads(run_program(*arguments, "--json").stdout)
    layouts = {(row["group_size"], row["parity_count"], row["reserved_faults"]): row for row in size["layouts"]}
    assert list(layouts) == [(12, 2, 2), (8, 1, 1), (12, 2, 1), (16, 2, 2)]
    assert size["viewers_per_group"] / layouts[12, 2, 1]["viewers_per_group"] == pytest.approx(0.71, abs=0.01)
    assert size["annual_stripe_loss_probability"] < 0.01 * layouts[8, 1, 1]["annual_stripe_loss_probability"]
    assert "with two nodes dead" in run_program(*arguments).stdout
    result = run_program("size", "--viewers", 1, "--reserved-faults", 2, check=False)
    assert result.returncode == 1 and "exceeds --parity-count 1" in result.stderr
