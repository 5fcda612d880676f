"""The packaged alert rules and Grafana dashboard, in a real Prometheus that scrapes a cluster."""

import json
import re
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import pytest

from tests.support.fixture_types import MakeFilm
from tests.support.hls_client import ingest_film
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tests.support.stream_records import get_metrics_url

RULE_FILE = REPOSITORY / "packaging" / "prometheus" / "alerts.yml"
GRAFANA_FILE = REPOSITORY / "packaging" / "grafana" / "stripecast.json"


@pytest.fixture
def prometheus_url(cluster: LocalCluster, tmp_path: Path) -> Iterator[str]:
    status = cluster.get_status()
    targets = [
        urlsplit(get_metrics_url(cluster, kind, server)).netloc
        for kind in ("nodes", "headends", "gateways")
        for server in status[kind]
    ]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULE_FILE)],
        "scrape_configs": [{"job_name": "stripecast", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        "--web.listen-address=127.0.0.1:0",
    ]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        try:
            listener = re.compile(rf"(127\.0\.0\.1:\d+) .*pid={process.pid},")
            match = wait_until(lambda: listener.search(subprocess.getoutput("ss -Hltnp")), "Prometheus listens")
            url = f"http://{match[1]}"
            wait_until(lambda: cluster.request("GET", f"{url}/-/ready", role=None).status == 200, "Prometheus is ready")
            yield url
        finally:
            process.kill()


def test_alerts_fire_for_a_dead_node_and_for_no_spare(cluster: LocalCluster, prometheus_url: str) -> None:
    def query_label(expression: str, label: str) -> set[str]:
        response = cluster.request(
            "GET", f"{prometheus_url}/api/v1/query?{urlencode({'query': expression})}", role=None
        )
        return {series["metric"][label] for series in response.json["data"]["result"]}

    def wait_for_alerts(*names: str) -> None:
        wait_until(
            lambda: query_label('ALERTS{alertstate="firing"}', "alertname") == set(names), f"only {names} fire", 60
        )

    wait_until(lambda: len(query_label("up == 1", "instance")) == 11, "every server is scraped")
    assert set(re.findall(r"stripecast_\w+", RULE_FILE.read_text())) <= query_label('{job="stripecast"}', "__name__")
    wait_for_alerts()
    cluster.kill_node(0, 4)
    wait_for_alerts("StripecastNodeDown")
    wait_for_alerts("StripecastNodeDown", "StripecastNoSpare")
    cluster.up()
    wait_for_alerts()

    wait_until(lambda: not query_label("ALERTS", "alertname"), "no alert is pending")
    cluster.run("nodes", "maintenance", cluster.get_node(0, 2)["name"])
    cluster.kill_node(0, 2)
    wait_until(lambda: query_label("ALERTS", "alertname") == {"StripecastGroupDegraded"}, "no node alert is pending")


def test_alert_fires_for_a_stalled_viewer(cluster: LocalCluster, prometheus_url: str, make_film: MakeFilm) -> None:
    def is_firing() -> bool:
        alerts = cluster.request("GET", f"{prometheus_url}/api/v1/alerts", role=None).json["data"]["alerts"]
        return ("StripecastViewersStalling", "firing") in [(a["labels"]["alertname"], a["state"]) for a in alerts]

    cluster.run("ingest", make_film(60), "--title", "film")
    cluster.play("film").wait_for_unit(0)
    for slot in range(3):
        cluster.kill_node(0, slot)
    wait_until(is_firing, "StripecastViewersStalling fires", 60)


def test_every_grafana_query_has_data(cluster: LocalCluster, prometheus_url: str, make_film: MakeFilm) -> None:
    def run_query(expression: str, machine: str = ".*") -> list[float]:
        query = expression.replace("$__rate_interval", "2m").replace("$machine", machine)
        response = cluster.request("GET", f"{prometheus_url}/api/v1/query?{urlencode({'query': query})}", role=None)
        assert response.status == 200, (query, response.json)
        return [float(series["value"][1]) for series in response.json["data"]["result"]]

    dashboard = json.loads(GRAFANA_FILE.read_text())
    queries = {panel["title"]: [t["expr"] for t in panel.get("targets", [])] for panel in dashboard["panels"]}
    machine_metric = re.findall(r"label_values\((\w+), machine\)", dashboard["templating"]["list"][1]["query"])[0]
    ingest_film(cluster, make_film())
    for query in (f'{machine_metric}{{machine!=""}}', *(query for panel in queries.values() for query in panel)):
        wait_until(partial(run_query, query), f"{query} has a result", 60)

    name = cluster.get_node(0, 0)["machine"]
    wait_until(lambda: len(run_query(queries["Used space by disk"][0], name)) == 1, "the machine's disk is listed", 60)
    cluster.kill_node(0, 0)
    wait_until(lambda: run_query(queries["Machines down"][0]) == [1], "the machine counts as down", 60)
