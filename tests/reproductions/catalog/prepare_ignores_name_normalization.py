"""`titles prepare` and `titles release` do not find a title by the other Unicode normalization of its name.

A title is saved under a decomposed (NFD) name, as a file name from macOS has. The operator types the composed form.
Expected: both commands find the title, as `export` does.
--control: the commands use the form that was saved.
"""
import unicodedata

from local_cluster import IS_CONTROL, LocalCluster, check_setup, compute_sha256, exit_with_result, log_message

SAVED_NAME = unicodedata.normalize("NFD", "Am\u00e9lie")
TYPED_NAME = SAVED_NAME if IS_CONTROL else unicodedata.normalize("NFC", SAVED_NAME)

with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    cluster.ingest_title(SAVED_NAME, film)
    check_setup(cluster.export_sha256(TYPED_NAME) == compute_sha256(film), "export by the typed name")
    preparation = cluster.run_cli("titles", "prepare", TYPED_NAME, "--viewers", 100)
    cluster.run_cli("titles", "prepare", SAVED_NAME, "--viewers", 100, check=True)
    release = cluster.run_cli("titles", "release", TYPED_NAME)
    log_message(preparation.stderr.strip(), release.stderr.strip())
statuses = [preparation.returncode, release.returncode]
exit_with_result(statuses == [0, 0], "exit statuses [0, 0] of prepare and release", statuses)
