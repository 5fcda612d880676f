"""A title does not play before its window. Only a note in docs/rights-and-reports.md says that `export --backup` lacks
the window. This is an unsafe default.

Trigger: an embargoed title is copied to another cluster with `export --backup` and `ingest`.
Expected: the copy keeps the embargo, or one of the two commands warns or refuses. The control uses `backup` and
`restore`, which keep it.
"""

from datetime import UTC, datetime, timedelta

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.manual_support import create_small_cluster, mentions_any_word

with create_small_cluster() as source, create_small_cluster() as target:
    premiere_time = (datetime.now(UTC) + timedelta(days=30)).strftime("%Y-%m-%dT%H:%M:%SZ")
    source.run_cli("titles", "window", "dune", "--from", premiere_time, check=True)
    source.ingest_title("dune", source.generate_film("dune.mp4", 6, 0.3, 1))
    check_setup(source.call_api("POST", "/v1/streams", {"title": "dune"})[0] == 403, "the source has no embargo")
    path = source.directory / "dune.stripecast"
    if IS_CONTROL:
        results = [source.run_cli("backup", path, check=True), target.run_cli("restore", path, check=True)]
    else:
        results = [source.run_cli("export", "dune", "--backup", "-o", path), target.run_cli("ingest", path)]
    output = " ".join(result.stdout + result.stderr for result in results)
    has_warning = mentions_any_word(output, "window", "embargo", "available")
    check_setup(has_warning or not any(result.returncode for result in results), output)
    status, _ = target.call_api("POST", "/v1/streams", {"title": "dune"})
exit_with_result(status != 200 or has_warning, "status 403 or a warning", f"HTTP {status} after the output {output!r}")
