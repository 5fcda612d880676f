"""Gateways and the CLI must fail over from a head-end that cannot reach etcd.

Trigger: in the deployment of docs/deployment.md, the packets from one of three head-ends to etcd are dropped.
Expected: after the other head-ends have taken its groups, every playback starts and every `stripecast titles` succeeds.
"""
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from deployment_support import ClusterWithSeparateEtcdPorts
from local_cluster import (
    IS_CONTROL,
    check_setup,
    enter_private_namespaces,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)

PLAYBACK_COUNT, LISTING_COUNT, ROUND_COUNT = 24, 12, 3


def start_playback(cluster, signing_headend):
    status, link = cluster.send_request(signing_headend, "POST", "/v1/urls", {"title": "film"})
    check_setup(status == 200, f"link: {format_response(status, link)}")
    return format_response(*cluster.send_request("gateway-1", "GET", link["hls_path"], timeout_s=40))


def count_admissions(cluster, headend):
    metrics = cluster.send_request(headend, "GET", "/metrics")[1].decode()
    return float(re.search(r"^stripecast_admissions_total (\S+)", metrics, re.MULTILINE)[1])


def run_round(cluster, signing_headend):
    """Returns the numbers of failed playbacks and of failed listings."""
    with ThreadPoolExecutor(PLAYBACK_COUNT + LISTING_COUNT) as executor:
        playbacks = [executor.submit(start_playback, cluster, signing_headend) for _ in range(PLAYBACK_COUNT)]
        listings = [executor.submit(cluster.run_cli, "titles") for _ in range(LISTING_COUNT)]
    responses = Counter(playback.result() for playback in playbacks)
    errors = Counter(listing.result().stderr.strip() for listing in listings if listing.result().returncode)
    log_message(f"playbacks: {dict(responses)}; listing errors: {dict(errors)}")
    return PLAYBACK_COUNT - responses["HTTP 200"], errors.total()


enter_private_namespaces()
with ClusterWithSeparateEtcdPorts() as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 20, 0.2), check=True)
    check_setup(run_round(cluster, "headend-1") == (0, 0), "requests fail without a fault")
    isolated, healthy, _ = sorted(cluster.headends, key=lambda headend: -count_admissions(cluster, headend))
    if not IS_CONTROL:
        cluster.drop_etcd_packets(isolated)
        wait_until(lambda: cluster.get_status(healthy)["groups"][0]["owner"] != isolated, 30, "another owner")
        log_message(f"{isolated} cannot reach etcd and owns no group")
    time.sleep(10)
    for _ in range(ROUND_COUNT):
        playback_failure_count, listing_failure_count = run_round(cluster, healthy)
    log_message(f"/healthz of {isolated}: {cluster.send_request(isolated, 'GET', '/healthz')}")
exit_with_result(
    playback_failure_count == listing_failure_count == 0,
    f"no failure in round {ROUND_COUNT} with two healthy head-ends and a healthy etcd",
    f"{playback_failure_count} of {PLAYBACK_COUNT} playbacks and "
    f"{listing_failure_count} of {LISTING_COUNT} listings failed",
)
