"""The faults of recorder.py that affect a whole group, and the checks of what must continue without that group."""

import signal
import time
from urllib.parse import quote

from tests.support.api_calls import poll_status

GROUP_OUTAGE_FAULTS = ["kill_group", "pause_group", "isolate_group"]
OUTAGE_DURATIONS_S = [3, 8, 25, 25]
# The time until the head-ends route around the group, and until its streams play elsewhere.
DETECTION_TIMEOUT_S, MOVE_TIMEOUT_S = 5, 15
MIN_RESPONSE_TIME_S = 4


def map_replica_groups(cluster, titles):
    """Returns the group of each replica of each title, and whether the replica takes new streams."""
    locations = {title: cluster.call_api("GET", "/v1/titles/" + quote(title, safe=""))[1] for title in titles}
    return {
        title: sorted({(entry["replica"]["group"], not entry.get("is_retiring")) for entry in location["replicas"]})
        for title, location in locations.items()
        if "replicas" in location
    }


def count_undrained_groups(cluster):
    return sum(not group["is_draining"] for group in poll_status(cluster)["groups"])


def inject_group_outage(recorder, generator, fault, nodes, titles, get_time):
    """Records a `group_outage` with the groups that had each of `titles` at its start."""
    cluster, duration_s = recorder.cluster, generator.choice(OUTAGE_DURATIONS_S)
    group = next((node["group"] for node in poll_status(cluster)["nodes"] if node["name"] == nodes[0]), None)
    group_count, replica_groups = count_undrained_groups(cluster), map_replica_groups(cluster, titles)
    start = get_time()
    if fault == "isolate_group":  # Library viewers and loaders still reach it.
        recorder.cut_links(nodes, [name for name in recorder.names if name not in nodes], duration_s)
    elif fault == "pause_group":
        for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 0)):
            for name in nodes:
                recorder.processes[name].send_signal(signal_number)
            time.sleep(delay_s)
    else:
        recorder.kill_processes(*nodes)
        time.sleep(duration_s)
        recorder.start_processes(*nodes)
    recorder.record_event(
        "group_outage",
        start,
        end=start + duration_s,
        group=group,
        group_count=min(group_count, count_undrained_groups(cluster)),
        replica_groups=replica_groups,
    )


def check_group_outage(checker, outage):
    """Titles without a replica in the group are unaffected. With three groups, so are those with another replica."""
    start, end = outage["start"], outage["end"]
    unaffected_titles, served_titles = set(), set()
    for title, replicas in outage["replica_groups"].items():
        if all(group != outage["group"] for group, _ in replicas):
            unaffected_titles.add(title)
        if any(group != outage["group"] and takes_streams for group, takes_streams in replicas):
            served_titles.add(title)
    has_three_groups = outage["group_count"] >= 3
    detail = f"outage of group {outage['group']} from {start} to {end}"

    for event in checker.select_events("play"):
        if event["end"] < start or end < event["start"]:
            continue
        stalls = [stall for stall in event["stalls"] if start <= stall <= end]
        summary = {**event, "units": len(event["units"])}
        if event["title"] in unaffected_titles:
            checker.check_condition("ISO-1 other groups' viewers do not stall", not stalls, summary, detail)
        elif event["title"] in served_titles and has_three_groups and event["account"].startswith("player-long"):
            # The other players pause at random times.
            times = [unit_time for _, unit_time in event["units"]] + [event["end"]]
            has_moved = all(
                any(stall < later <= max(start + MOVE_TIMEOUT_S, stall + MIN_RESPONSE_TIME_S) for later in times)
                for stall in stalls
            )
            checker.check_condition("MOVE-1 viewer leaves a lost group", has_moved, summary, detail)
    if not has_three_groups:
        return

    def check_response(rule, event, delay_s, expected_statuses):
        if start + delay_s <= event["start"] <= end - MIN_RESPONSE_TIME_S:
            is_answered = event["status"] in expected_statuses and event["end"] < end
            is_refused = "resource_exhausted" in event.get("error", "")
            checker.check_condition(rule, is_answered or is_refused, event, detail)

    for event in checker.select_events("sign_link", "list_positions", "list_streams"):
        check_response(f"ISO-2 {event['operation']} needs no single group", event, DETECTION_TIMEOUT_S, [200])
    for event in checker.select_events("start_playback"):
        if not event["resumed_id"] and event["title"] in served_titles:
            check_response("ISO-3 start uses another group", event, DETECTION_TIMEOUT_S, [200, 403])
    for event in checker.select_events("segment", "report"):
        if event["account"].startswith("web-long") and event["title"] in served_titles:
            check_response("MOVE-2 playback leaves a lost group", event, MOVE_TIMEOUT_S, [200])
