"""What servers log and export about their viewers' experience."""

import json
import re
from typing import Any
from urllib.parse import urlsplit

from tests.support.local_cluster import LocalCluster

RECORD_PREFIX = "stream_ended: "


def read_ended_streams(cluster: LocalCluster, server_name: str) -> list[Any]:
    lines = [line for line in cluster.read_log(server_name).splitlines() if RECORD_PREFIX in line]
    return [json.loads(json.loads(line)["message"].removeprefix(RECORD_PREFIX)) for line in lines]


def get_metrics_url(cluster: LocalCluster, kind: str, server: Any) -> str:
    """`server` is an entry under the key `kind` of the status."""
    url = urlsplit(server["url"])
    address = cluster.read_config(server["name"])["metrics_listen"] if kind == "gateways" else url.netloc
    return f"{url.scheme}://{address}/metrics"


def sum_metric(cluster: LocalCluster, kind: str, series: str) -> float:
    """Sums `series`, a name without its prefix and with any labels, over the running servers of a status key."""
    urls = [get_metrics_url(cluster, kind, server) for server in cluster.get_status()[kind] if server["pid"]]
    text = "".join(cluster.request("GET", url, role=None).body.decode() for url in urls)
    return sum(map(float, re.findall(rf"^stripecast_{re.escape(series)} (\S+)", text, re.MULTILINE)))
