"""At the former end of an extended window, the nodes close all connections of the title's viewers, and nearly all
stall.

Promise: without any fault, no admitted viewer stalls. A window acts only outside the window.
Trigger: 8 nodes with TLS share one core, of which 900 library viewers of one title use about a quarter. 12 s before
the title's window ends, `titles window` extends it by a day. --control does that before the viewers start.
Expected: no viewer stalls. Needs 4 cores.
"""

import time

from tests.known_issues.support.control_support import TlsViewerLoad
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, log_message


def set_window_end(load, end_unix_s):
    end_text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_unix_s))
    load.cluster.run_cli("titles", "window", load.title, "--until", end_text, check=True)


with TlsViewerLoad(viewer_count=900, ramp_s=20, duration_s=52) as load:
    start_unix_s = int(time.time()) + 3
    former_end_unix_s = start_unix_s + 34
    set_window_end(load, former_end_unix_s + (86400 if IS_CONTROL else 0))
    load.start(start_unix_s)
    time.sleep(former_end_unix_s - 12 - time.time())
    set_window_end(load, former_end_unix_s + 86400)
    time.sleep(max(0, former_end_unix_s - 5 - time.time()))
    core_counts = [round(load.measure_node_cores(5), 2) for _ in range(3)]
    report = load.wait_for_report()
log_message(f"cores of the nodes in the 5 s before the former end, and in two such periods after it: {core_counts}")
check_setup(report["viewers_mean"] > 600, f"viewers_mean={report['viewers_mean']}")
check_setup(report["max_play_delay_s"] < 1, f"the viewers lack CPU time: max_play_delay_s={report['max_play_delay_s']}")
exit_with_result(
    report["stalled_viewers"] == 0,
    "no stall",
    f"{report['stalled_viewers']} of 900 viewers stalled, min_slack_s={report['min_slack_s']}",
)
