"""docs/loader.md: dash.js plays with the loader. Neither the guide nor the package names a minimum version.

Trigger: the application has dash.js 4.7.4, the last release of version 4. This script installs it with npm.
Expected: it plays, or the package's README or peerDependencies name dash.js 5.
With --control, the application has the project's dash.js 5.
"""

import json
import re
import subprocess

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import encode_film
from tests.known_issues.support.clients_support import (
    PAGE,
    create_project,
    create_work_directory,
    open_page,
    run_cluster,
    sign_url,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from selenium.common.exceptions import JavascriptException  # noqa: E402

with create_work_directory() as directory, run_cluster(directory, spares=0) as cluster:
    cluster.run("ingest", encode_film(directory / "film.mp4", 20, 0.5))
    project = create_project(directory)
    package = project / "node_modules" / "stripecast-loader"
    is_documented = "dashjs" in json.loads((package / "package.json").read_text()).get("peerDependencies", {})
    is_documented |= bool(re.search(r"dash\.js (version |v)?5", (package / "README.md").read_text()))
    if not IS_CONTROL:
        (project / "older").mkdir()
        (project / "older" / "package.json").write_text("{}")
        command = ["npm", "install", "--no-audit", "--no-fund", "--ignore-scripts", "dashjs@4.7.4"]
        subprocess.run(command, cwd=project / "older", check=True, capture_output=True)
        script_path = "older/node_modules/dashjs/dist/dash.all.min.js"
        (project / "index.html").write_text(
            PAGE.replace("node_modules/dashjs/dist/modern/umd/dash.all.min.js", script_path)
        )
    with open_page(project, EmulatedNetwork(20, round_trip_s=0.04)) as page:
        error = ""
        try:
            page.start_playback("dash", sign_url(cluster, "film"))
        except JavascriptException as exception:
            error = exception.msg.splitlines()[0]
        has_played = bool(wait_until(lambda: page.get_position_s() > 1, 10))
exit_with_result(
    has_played or is_documented,
    "a playback or a documented minimum version",
    f"has_played={has_played}, is_documented={is_documented}, error={error!r}",
)
