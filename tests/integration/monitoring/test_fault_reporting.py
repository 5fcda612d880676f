"""Status, metrics, logs and alerts show faults, and no false ones."""

import json
import re
import time
from pathlib import Path

import pytest

from tests.support.api_calls import (
    fail_nodes,
    get_node,
    get_redundancy,
    list_gateway_addresses,
    list_group_nodes,
    poll_status,
)
from tests.support.deployed_cluster import DeployedCluster
from tests.support.etcd_faults import wipe_etcd
from tests.support.gateway_playback import LinkPlayback, sign_link_path
from tests.support.http_requests import send_request
from tests.support.media_files import generate_film
from tests.support.players import Player
from tests.support.polling import poll_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY, run_command
from tests.support.title_transfers import ingest_title, lose_added_rendition

ALERT_NAME, PROMETHEUS_ADDRESS, VIEWER_COUNT, TIMEOUT_S = "StripecastViewersStalling", "127.0.0.1:9090", 4, 195


def write_prometheus_config(cluster):
    config = re.search(r"```yaml\n(.*?)```", Path("docs/monitoring.md").read_text(), re.DOTALL)[1]
    config = config.replace("/usr/share/stripecast", str(Path("packaging").resolve())).replace("/etc/stripecast", "ca")
    servers = [f"{cluster.hosts[name]}:7401" for name in cluster.headends]
    servers += [f"{cluster.hosts[name]}:7412" for name in cluster.nodes]
    config = re.sub(r'\["headend-1.*\]', json.dumps(servers), config)
    gateways = f'["{cluster.hosts["gateway-1"]}:7421"]\n    tls_config: {{ ca_file: ca/ca.crt }}'
    config = re.sub(r'\["video.*\]', gateways, config)
    assert "example.net" not in config, "docs/monitoring.md has an unknown target"
    (cluster.directory / "prometheus.yml").write_text(config)


def query_prometheus(expression):
    status, content = send_request(PROMETHEUS_ADDRESS, "GET", f"/api/v1/query?query={expression}")
    return content["data"]["result"] if status == 200 else []


def get_alert_states():
    return {series["metric"]["alertname"]: series["metric"]["alertstate"] for series in query_prometheus("ALERTS")}


@pytest.mark.isolated
def test_fault_reporting_fires_stall_alert():
    """The alert StripecastViewersStalling must fire with the Prometheus configuration of docs/monitoring.md. Trigger:
    that configuration, with only its paths and targets replaced. Two nodes of a group die, so every viewer stalls.
    Expected: the alert becomes active within three of Prometheus's default scrape and evaluation intervals of 1
    min.
    """
    with DeployedCluster(group_size=8, spare_count=0, headend_count=1) as cluster:
        write_prometheus_config(cluster)
        options = "--config.file=prometheus.yml --storage.tsdb.path=data/prometheus"
        options += f" --web.listen-address={PROMETHEUS_ADDRESS}"
        cluster.spawn_process("prometheus", ["prometheus", *options.split()])
        deadline = time.monotonic() + TIMEOUT_S
        cluster.run("ingest", generate_film(cluster, "film.mp4", 40, 0.2))
        for index in range(VIEWER_COUNT):
            arguments = f"--config client.toml play film -o viewer-{index}.mp4".split()
            cluster.spawn_process(f"viewer-{index}", [PROGRAM_DIRECTORY / "stripecast", *arguments])
        time.sleep(3)
        cluster.kill_processes(*cluster.nodes[:2])
        wait_until(
            lambda: cluster.get_status()["groups"][0]["stalled_viewers"] == VIEWER_COUNT, "stall of all viewers", 60
        )
        is_active = poll_until(lambda: ALERT_NAME in get_alert_states(), deadline - time.monotonic(), 1)
        alert_states = get_alert_states()
        stalled_counts = [int(series["value"][1]) for series in query_prometheus("sum(stripecast_stalled_viewers)")]
        print(f"alerts: {alert_states}; stalled_counts: {stalled_counts}")
        print("samples of stalls_total:", query_prometheus("min(count_over_time(stripecast_stalls_total[10m]))"))
        print("increase of stalls_total:", query_prometheus("sum(increase(stripecast_stalls_total[1m]))"))
        assert stalled_counts == [VIEWER_COUNT], f"Prometheus reports stalled_counts={stalled_counts}"
    assert is_active, alert_states.get(ALERT_NAME, "inactive")


def test_fault_reporting_shows_unavailable_group_after_etcd_wipe(start_cluster):
    """Trigger: all nodes of group 1 are down, and etcd is then wiped, as "Restore etcd" describes.
    Expected: `stripecast_cluster_groups{redundancy="unavailable"}` stays 1.
    """
    cluster = start_cluster(groups=3, group_size=3, spares=1, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    for title in "abc":
        ingest_title(cluster, title, film)
    cluster.kill_processes(*list_group_nodes(cluster, 1))
    wipe_etcd(cluster)
    time.sleep(20)
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    print(*re.findall(r"(?m)^stripecast_(?:cluster|catalog|metadata)_.*$", metrics))
    print(cluster.attempt("status").stdout)
    group_count = float(re.search(r'cluster_groups\{redundancy="unavailable"\} (\S+)', metrics)[1])
    assert group_count == 1, group_count


def test_fault_reporting_counts_lost_rendition(start_cluster):
    """The only group that has an added rendition is lost and abandoned.
    Expected: stripecast_catalog_damaged_titles and `catalog summary` count what `titles --damaged` lists.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    lose_added_rendition(cluster)
    time.sleep(10)
    listed_count = len(json.loads(cluster.run("titles", "--damaged", "--json").stdout))
    summary_count = cluster.call_api("GET", "/v1/catalog")[1]["damaged_title_count"]
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    gauge = int(re.search(r"(?m)^stripecast_catalog_damaged_titles (\d+)", metrics)[1])
    assert gauge == summary_count == listed_count == 1, f"gauge={gauge} summary_count={summary_count}"


def test_fault_reporting_shows_dead_headend(start_cluster):
    """Trigger: etcd stops, and then one of two head-ends. The command runs as for a deployed cluster, with --config.
    Expected: the dead head-end is not "up" 20 s later.
    """
    cluster = start_cluster(groups=2, group_size=3, headends=2, gateways=0)
    time.sleep(3)
    cluster.kill_processes("etcd-0", "headend-1")
    time.sleep(20)
    command = [PROGRAM_DIRECTORY / "stripecast", "--config", cluster.directory / "config/client.toml", "status"]
    print("status:\n" + run_command(*command).decode())
    states = {headend["name"]: headend["state"] for headend in json.loads(run_command(*command, "--json"))["headends"]}
    assert states["headend-1"] != "up", states


def test_fault_reporting_counts_no_old_playback_of_dead_gateway(start_cluster):
    """gateway-0 dies, gateway-1 takes its four playbacks over, and they stop. Later gateway-1 stops too.
    Expected: the status counts no stalled viewer, since no viewer exists.
    """
    cluster = start_cluster(group_size=3, gateways=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.5, 1))
    addresses = list_gateway_addresses(cluster, 2)
    playbacks = [LinkPlayback(addresses[0], sign_link_path(cluster, title="film")) for _ in range(4)]
    time.sleep(3)
    cluster.kill_processes("gateway-0")
    for playback in playbacks:
        playback.address = addresses[1]
        playback.report_position(2, "playing")
        playback.report_position(2, "stopped")
    time.sleep(7)
    cluster.kill_processes("gateway-1")
    time.sleep(7)
    status = poll_status(cluster)
    stalled_count = sum(gateway["stalled_viewers"] for gateway in status["gateways"])
    assert (
        stalled_count == 0
    ), f"stalled_viewers={stalled_count} admitted_viewers={status['groups'][0]['admitted_viewers']}"


@pytest.mark.slow
def test_fault_reporting_logs_stream_after_owner_restart(start_cluster):
    """Regression: a viewer that vanishes gets no `stream_ended` record if its group's owner restarts in the next 40 s.
    Expected: "Each stream leaves a log record when it ends" (docs/monitoring.md), with `end` = `lost`.
    """

    def has_record():
        lines = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log")).splitlines()
        return any("stream_ended" in line and stream_id in line for line in lines)

    cluster = start_cluster(headends=3, gateways=0, group_size=5)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 60, 0.2, 1))
    player = Player(cluster, "film")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    time.sleep(12)
    player.process.kill()
    time.sleep(2)
    owner = poll_status(cluster)["groups"][0]["owner"]
    cluster.kill_processes(owner)
    cluster.start_processes(owner)
    is_logged = bool(poll_until(has_record, 55, 1))
    assert is_logged, "one" if is_logged else "none within 55 s"


def test_fault_reporting_ignores_unusable_spare(start_cluster):
    """The only spare shares a failure domain with slot 0, as a second disk of that host or rack does. node-1 dies.
    Expected: either a rebuild starts, or stripecast_cluster_groups_without_spare is 1 and `has_spare` is false.
    """
    cluster = start_cluster({"headend.spare_delay_s": 3}, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.ts", 20, 0.2, 1))
    domain, path = get_node(cluster, "node-0")["failure_domain"], cluster.directory / "config/node-8.toml"
    cluster.kill_processes("node-8")
    path.write_text(re.sub(r"(?m)^failure_domain\b.*", f'failure_domain = "{domain}"', path.read_text()))
    cluster.start_processes("node-8")
    wait_until(lambda: get_node(cluster, "node-8")["failure_domain"] == domain, "the spare's new domain", 20)
    fail_nodes(cluster, "node-1")
    poll_until(lambda: get_redundancy(cluster) == "full", 15)
    [group] = poll_status(cluster)["groups"]
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1].decode()
    gauge = re.search(r"(?m)^stripecast_cluster_groups_without_spare (\S+)", metrics)[1]
    print("nodes replace:", cluster.attempt("nodes", "replace", "node-1").stderr)
    assert group["redundancy"] == "full" or (
        float(gauge) == 1 and not group["has_spare"]
    ), f"redundancy={group['redundancy']}, has_spare={group['has_spare']}, groups_without_spare={gauge}"
