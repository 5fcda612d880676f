"""An ingest that exits 0 must have saved its subtitle file, or must say that it left the file out.

Two clients save one film under one name at the same time. Only the slower one has a subtitle file; SIGSTOP holds it in
its upload until the other has finished. With --control, it starts after the other has finished.
"""
import json
import signal
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

CUE_TEXT = "Only the slower client has this cue"

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.mp4", 30, 24, 1)
    directory = cluster.directory / "with-subtitles"
    directory.mkdir()
    (directory / "film.mp4").hardlink_to(film)
    (directory / "film.en.srt").write_text(f"1\n00:00:00,500 --> 00:00:01,500\n{CUE_TEXT}\n")
    if IS_CONTROL:
        cluster.run_cli("ingest", film, check=True)
    ingest = cluster.spawn_cli("ingest", directory, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    if not IS_CONTROL:
        wait_until(lambda: any(cluster.directory.glob("data/*/replicas/*")), 10, "start of the upload", 0.001)
        ingest.send_signal(signal.SIGSTOP)
        check_setup(cluster.list_titles() == [], "the slower client is stopped before it publishes")
        cluster.run_cli("ingest", film, check=True)
        ingest.send_signal(signal.SIGCONT)
    output, diagnostics = ingest.communicate(timeout=40)
    cluster.run_cli("export", "film", "--backup", "-o", cluster.directory / "film.backup", check=True)
    has_cue = CUE_TEXT.encode() in (cluster.directory / "film.backup").read_bytes()
    [entry] = json.loads(output) if ingest.returncode == 0 else [{}]
    exit_with_result(
        ingest.returncode != 0 or has_cue or "film.en.srt" in diagnostics,
        "the subtitles in the title, a warning that names film.en.srt, or a failure",
        f"exit_status={ingest.returncode} result={entry.get('result')} warnings={entry.get('warnings')}"
        f" has_cue={has_cue} stderr={diagnostics!r}",
    )
