"""After a title's window is extended, all of its viewers need a head-end at the very second of the former end.

Promise: each unit plays in time "even without head-ends and etcd"; streams end only outside the window.
Trigger: 60 viewers (library, loader, plain HLS) play titles whose window ends soon. 15 s before that end, it is
extended by a day. 1 s before the former end, one of two head-ends is paused for 12 s (with --all, both are).
--control extends the window before the viewers start.
Expected: no viewer stalls.
"""

import signal
import sys
import time

from tests.known_issues.support.control_support import ControlCluster, ViewerLoad
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result


def set_window_end(cluster, end_unix_s):
    for title in cluster.list_titles():
        window = {"available_from_unix_s": 0, "available_until_unix_s": end_unix_s}
        cluster.call_required("PUT", f"/v1/titles/{title}/rights", window)


def sleep_until_unix_time(unix_s):
    time.sleep(max(0, unix_s - time.time()))


with ControlCluster("--group-size", 8, "--spares", 0, "--headends", 2) as cluster:
    players = {"library": 0.4, "http_tuned": 0.4, "http_default": 0.2}
    load = ViewerLoad(cluster, 45, 60, players, title_count=2, ramp_s=5)
    former_end_unix_s = int(time.time()) + 26
    set_window_end(cluster, former_end_unix_s + (86400 if IS_CONTROL else 0))
    time.sleep(1)
    load.start()
    sleep_until_unix_time(former_end_unix_s - 15)
    set_window_end(cluster, former_end_unix_s + 86400)
    names = ["headend-0", "headend-1"] if "--all" in sys.argv else [cluster.get_status()["groups"][0]["owner"]]
    for signal_number, offset_s in ((signal.SIGSTOP, -1), (signal.SIGCONT, 11)):
        sleep_until_unix_time(former_end_unix_s + offset_s)
        for name in names:
            cluster.signal_process(name, signal_number)
    report = load.wait_for_report()
    print(load.summary[:3000])
    check_setup(report["viewers_mean"] > 30, f"viewers_mean={report['viewers_mean']}")
exit_with_result(
    report["stalled_viewers"] == 0,
    f"no stall while {' and '.join(names)} paused",
    f"{report['stalled_viewers']} of 60 viewers stalled, min_slack_s={report['min_slack_s']}",
)
