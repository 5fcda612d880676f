"""The alert StripecastViewersStalling must fire with the Prometheus configuration of docs/monitoring.md.

Trigger: that configuration, with only its paths and targets replaced. Two nodes of a group die, so every viewer stalls.
Expected: the alert becomes active within three of Prometheus's default scrape and evaluation intervals of 1 min.
--control: adds `scrape_interval: 15s`. Both modes need `prometheus` in PATH.
"""
import json
import re
import time
from pathlib import Path

from deployment_support import DeployedCluster
from local_cluster import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    send_request,
    wait_until,
)

ALERT_NAME, PROMETHEUS_ADDRESS, VIEWER_COUNT, TIMEOUT_S = "StripecastViewersStalling", "127.0.0.1:9090", 4, 195


def write_prometheus_config(cluster):
    config = re.search(r"```yaml\n(.*?)```", Path("docs/monitoring.md").read_text(), re.DOTALL)[1]
    config = config.replace("/usr/share/stripecast", str(Path("packaging").resolve())).replace("/etc/stripecast", "ca")
    servers = [f"{cluster.hosts[name]}:7401" for name in cluster.headends]
    servers += [f"{cluster.hosts[name]}:7412" for name in cluster.nodes]
    config = re.sub(r'\["headend-1.*\]', json.dumps(servers), config)
    gateways = f'["{cluster.hosts["gateway-1"]}:7421"]\n    tls_config: {{ ca_file: ca/ca.crt }}'
    config = re.sub(r'\["video.*\]', gateways, config)
    check_setup("example.net" not in config, "docs/monitoring.md has an unknown target")
    if IS_CONTROL and "scrape_interval" not in config:
        config += "global: { scrape_interval: 15s }\n"
    (cluster.directory / "prometheus.yml").write_text(config)


def query_prometheus(expression):
    status, content = send_request(PROMETHEUS_ADDRESS, "GET", f"/api/v1/query?query={expression}")
    return content["data"]["result"] if status == 200 else []


def get_alert_states():
    return {series["metric"]["alertname"]: series["metric"]["alertstate"] for series in query_prometheus("ALERTS")}


enter_private_namespaces()
with DeployedCluster(group_size=8, spare_count=0, headend_count=1) as cluster:
    write_prometheus_config(cluster)
    options = (
        f"--config.file=prometheus.yml --storage.tsdb.path=data/prometheus --web.listen-address={PROMETHEUS_ADDRESS}"
    )
    cluster.spawn_process("prometheus", ["prometheus", *options.split()])
    deadline = time.monotonic() + TIMEOUT_S
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 40, 0.2), check=True)
    for index in range(VIEWER_COUNT):
        arguments = f"--config client.toml play film -o viewer-{index}.mp4".split()
        cluster.spawn_process(f"viewer-{index}", [BINARY_DIRECTORY / "stripecast", *arguments])
    time.sleep(3)
    cluster.kill_processes(*cluster.nodes[:2])
    wait_until(lambda: cluster.get_status()["groups"][0]["stalled_viewers"] == VIEWER_COUNT, 60, "stall of all viewers")
    is_active = wait_until(lambda: ALERT_NAME in get_alert_states(), deadline - time.monotonic(), interval_s=1)
    alert_states = get_alert_states()
    stalled_counts = [int(series["value"][1]) for series in query_prometheus("sum(stripecast_stalled_viewers)")]
    log_message(f"alerts: {alert_states}; stalled_counts: {stalled_counts}")
    log_message("samples of stalls_total:", query_prometheus("min(count_over_time(stripecast_stalls_total[10m]))"))
    log_message("increase of stalls_total:", query_prometheus("sum(increase(stripecast_stalls_total[1m]))"))
    check_setup(stalled_counts == [VIEWER_COUNT], f"Prometheus reports stalled_counts={stalled_counts}")
exit_with_result(
    is_active,
    f"{ALERT_NAME} pending or firing within {TIMEOUT_S} s while {VIEWER_COUNT} of {VIEWER_COUNT} viewers are stalled",
    alert_states.get(ALERT_NAME, "inactive"),
)
