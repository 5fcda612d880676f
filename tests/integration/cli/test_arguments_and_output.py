"""Unusual arguments and output descriptors of the CLI."""

import subprocess
import time

from tests.support.api_calls import poll_status
from tests.support.media_files import compute_sha256, generate_film
from tests.support.polling import poll_until
from tests.support.title_transfers import ingest_title, ingest_two_renditions


def test_export_refuses_own_descriptors(start_cluster):
    """Trigger: a wrapper such as sudo or Python's subprocess closes the descriptor. The command then writes the film
    into whichever of its own descriptors has that number, such as its connection to the head-end.
    Expected: the command fails for each descriptor that it has not inherited.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 6, 0.3, 1)
    ingest_title(cluster, "film", film)
    silent_descriptors = []
    for descriptor in range(3, 10):
        output_path = cluster.directory / f"output-{descriptor}"
        output_path.touch()
        script = 'exec "$@"'
        command = cluster.make_command("export", "film", "-o", f"/dev/fd/{descriptor}")
        result = subprocess.run(["sh", "-c", script, output_path, *command], capture_output=True, timeout=30)
        if result.returncode == 0 and compute_sha256(output_path) != compute_sha256(film):
            silent_descriptors.append(descriptor)
    assert not silent_descriptors, f"one for descriptors {silent_descriptors}"


def test_empty_group_is_refused(start_cluster):
    """Trigger: `stripecast groups drain "$GROUP" --wait && stripecast groups remove "$GROUP"` with an empty GROUP.
    Expected: exit status 2 for an invalid argument, as for an empty TITLE or a GROUP that is no number.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    results = [cluster.attempt("groups", "drain", "", "--wait"), cluster.attempt("groups", "remove", "")]
    time.sleep(1)
    groups = [group["group"] for group in poll_status(cluster)["groups"]]
    assert [result.returncode for result in results] == [2, 2] and groups == [
        0,
        1,
    ], f"{[(result.returncode, result.stdout.strip()) for result in results]} and groups={groups}"


def test_export_is_exact_with_closed_stderr(start_cluster):
    """Trigger: a job runs `stripecast export film -o FILE <&- >&- 2>&-` for a title with two renditions.
    Expected: FILE has the rendition's bytes, or the command fails and writes no FILE.
    """
    redirections = "<&- >&- 2>&-"
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    ingest_two_renditions(cluster, "film", 10)
    expected_path, path = cluster.directory / "expected.mp4", cluster.directory / "export.mp4"
    cluster.run("export", "film", "-o", expected_path)
    command = ["sh", "-c", f'"$@" {redirections}', "sh", *cluster.make_command("export", "film", "-o", path)]
    exit_status = subprocess.run(command, timeout=30).returncode
    expected_bytes, actual_bytes = expected_path.read_bytes(), path.read_bytes() if path.exists() else None
    assert actual_bytes == expected_bytes or (
        exit_status != 0 and actual_bytes is None
    ), f"exit_status={exit_status} extra_bytes={(actual_bytes or b'')[len(expected_bytes):][:80]}"


def test_export_appends_to_dev_stdout(start_cluster):
    """Trigger: two MPEG-TS titles are exported one after the other to /dev/stdout, which appends to one file.
    Expected: the file has both exports.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    films = [generate_film(cluster, f"part-{index}.ts", 10, 0.2, index) for index in (1, 2)]
    path, exit_statuses = cluster.directory / "joined.ts", []
    for film in films:
        ingest_title(cluster, film.stem, film)
        with open(path, "ab") as output_file:
            command = cluster.make_command("export", film.stem, "-o", "/dev/stdout")
            exit_statuses.append(subprocess.run(command, stdout=output_file, timeout=30).returncode)
    expected_bytes, actual_bytes = b"".join(film.read_bytes() for film in films), path.read_bytes()
    assert actual_bytes == expected_bytes, f"size={len(actual_bytes)} exit_statuses={exit_statuses}"


def test_padded_group_index_is_decimal(start_cluster):
    """Trigger: a script pads its group indexes, as `seq -w` and `printf %03d` do.
    Expected: the commands remove group 10, or exit 2 and change nothing.
    """
    argument = "010"
    cluster = start_cluster(groups=11, group_size=3, spares=0, gateways=0)
    for arguments in (("drain", argument, "--wait"), ("remove", argument)):
        result = cluster.attempt("groups", *arguments)
        print(arguments, f"exit_status={result.returncode}", (result.stdout + result.stderr).strip())
    poll_until(lambda: len(poll_status(cluster)["groups"]) < 11, 3)
    removed_groups = set(range(11)) - {group["group"] for group in cluster.get_status()["groups"]}
    assert removed_groups <= {10}, f"removed_groups={removed_groups}"
