"""Ingests and exports titles through the CLI."""

import hashlib
import json
import subprocess

from tests.support.api_calls import (
    fail_nodes,
    list_group_nodes,
    list_replica_groups,
    wait_for_catalog,
    wait_for_redundancy,
)
from tests.support.media_checks import remove_codec_warnings
from tests.support.media_files import generate_film
from tests.support.polling import wait_until


def attempt_ingest(cluster, *arguments):
    """Returns (is_saved, output without the cluster's directory) of an ingest that may be refused.

    The output omits warnings about codecs, which would satisfy each test that accepts any warning.
    """
    result = cluster.attempt("ingest", *arguments)
    output = (remove_codec_warnings(result.stderr) + result.stdout).replace(f"{cluster.directory}/", "").strip()
    assert result.returncode in (0, 1, 2), f"ingest exited with status {result.returncode}: {output}"
    print(f"ingest: exit_status={result.returncode} output={output!r}")
    return result.returncode == 0, output


def ingest_title(cluster, title, *paths_and_options):
    return json.loads(cluster.run("ingest", *paths_and_options, "--title", title, "--json").stdout)[0]


def ingest_two_renditions(cluster, title, duration_s, *options, seed=1):
    """Rendition 0 has 0.7 Mbit/s, and rendition 1 has 2 Mbit/s."""
    low_film = generate_film(cluster, "low.mp4", duration_s, 0.7, seed)
    return ingest_title(cluster, title, low_film, generate_film(cluster, "high.mp4", duration_s, 2, seed), *options)


def export_sha256(cluster, title, timeout_s=40):
    """Returns the SHA-256 of the export of `title`, or a text that starts with 'error'."""
    try:
        result = subprocess.run(
            cluster.make_command("export", title, "-o", "-"), capture_output=True, timeout=timeout_s
        )
    except subprocess.TimeoutExpired:
        return f"error: no exit within timeout_s={timeout_s}"
    return (
        f"error: {result.stderr.decode().strip()}" if result.returncode else hashlib.sha256(result.stdout).hexdigest()
    )


def lose_added_rendition(cluster):
    """Saves "film" in both groups, and abandons the only one that has received a second rendition."""
    ingest_title(cluster, "film", generate_film(cluster, "low.mp4", 20, 0.7), "--as-tracks")
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    wait_until(lambda: set(list_replica_groups(cluster, "film")) == {0, 1}, "both groups have the title")
    surviving_nodes, lost_nodes = list_group_nodes(cluster, 0), list_group_nodes(cluster, 1)
    fail_nodes(cluster, *surviving_nodes[1:])
    earlier_tracks = cluster.run("tracks", "list", "film").stdout
    # The addition enters the catalog, but is not acknowledged while the other copy's group is down.
    addition = cluster.spawn_cli("tracks", "add", "film", generate_film(cluster, "high.mp4", 20, 2))
    wait_until(lambda: cluster.run("tracks", "list", "film").stdout != earlier_tracks, "the track is listed", 60)
    addition.kill()
    cluster.kill_processes(*lost_nodes)
    cluster.start_processes(*surviving_nodes[1:])
    abandonment = ("groups", "abandon", 1, "--accept-data-loss")
    wait_until(lambda: cluster.attempt(*abandonment).returncode == 0, "group 1 is abandoned", 40, 1)
    wait_for_redundancy(cluster, 1)
    wait_for_catalog(cluster)
    wait_until(lambda: 1 not in (list_replica_groups(cluster, "film") or []), "the group's replicas are removed", 20)
    assert "film" in cluster.run("titles", "--damaged").stdout
