"""Promise: with two parities, no loader stalls while two nodes of its group are slow.

Trigger: two nodes of a full 10+2 group lose their cores for 40 s. Each is stopped for about 400 ms, and then runs
for about 20 ms. The group suspects both within 3 to 10 s, but they still answer the loaders' requests and probes.

Expected: no viewer stalls. With --control, both nodes are stopped for the whole 40 s instead. Needs root and two
cores.
"""

import tempfile

from tests.known_issues.support.limits_support import ScenarioProcess, create_scenario, parse_arguments, run_main

FAULT_START_S, FAULT_DURATION_S = 20, 40


def main():
    arguments = parse_arguments(__doc__)
    scenario = create_scenario(arguments.seed, duration_s=62, viewer_count=270, group_size=12, parity_count=2)
    with tempfile.TemporaryDirectory() as directory:
        run = ScenarioProcess(scenario, directory)
        for index, name in enumerate(("node-3", "node-7")):
            pause_s, jitter = (FAULT_DURATION_S, 0) if arguments.control else (0.4, 0.5)
            run.schedule_fault(
                FAULT_START_S,
                run.pause_periodically,
                [name],
                FAULT_DURATION_S,
                pause_s,
                0.02,
                jitter,
                seed=2 * arguments.seed + index,
            )
        report = run.wait_for_report()
    actual = (
        f"{report['stalled_viewers']} of {report['viewers_mean']:.0f} stalled, the last at "
        f"{report['last_underrun_s']:.1f} s, with a least slack of {report['min_slack_s']:.2f} s"
    )
    return report["stalled_viewers"] == 0, "no stalled viewer", actual


run_main(main)
