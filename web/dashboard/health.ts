// Decides what is wrong with a cluster, and how severe it is.

import type { ClusterStatus, GroupStatus, NodeStatus } from "./status.js";

const SEVERITIES = ["critical", "warning", "ok"] as const;
export type Severity = (typeof SEVERITIES)[number];

export interface Problem {
  severity: Severity;
  message: string;
}

const NODE_SEVERITY: Record<NodeStatus["state"], Severity> = {
  active: "ok",
  spare: "ok",
  rebuilding: "warning",
  replaced: "warning",
  orphaned: "warning",
  suspected: "critical",
  disk_failed: "critical",
  down: "critical",
};

const GROUP_SEVERITY: Record<GroupStatus["redundancy"], Severity> = {
  full: "ok",
  rebuilding: "warning",
  degraded: "critical",
  unavailable: "critical",
};

/** An outage is critical only if the node holds a slot and is not in maintenance. */
export function getNodeSeverity(node: NodeStatus): Severity {
  const isNeeded = node.slot !== null && node.maintenance_remaining_s === null;
  return NODE_SEVERITY[node.state] === "critical" && !isNeeded ? "warning" : NODE_SEVERITY[node.state];
}

export function getGroupSeverity(group: GroupStatus, nodes: NodeStatus[]): Severity {
  const hasFailed = (node: NodeStatus): boolean => node.group === group.group && getNodeSeverity(node) === "critical";
  return group.redundancy === "degraded" && !nodes.some(hasFailed) ? "warning" : GROUP_SEVERITY[group.redundancy];
}

export function compareSeverities(first: Severity, second: Severity): number {
  return SEVERITIES.indexOf(first) - SEVERITIES.indexOf(second);
}

/** Returns the problems, the most severe first. */
export function findProblems(status: ClusterStatus, damagedTitleCount: number): Problem[] {
  const problems: Problem[] = [];
  const addProblem = (severity: Severity, names: string[], description: string): void => {
    const subject = names.length > 3 ? `${names[0]} and ${names.length - 1} more` : names.join(", ");
    if (names.length > 0)
      problems.push({ severity, message: `${subject} ${names.length > 1 ? "are" : "is"} ${description}` });
  };
  const findGroups = (matches: (group: GroupStatus) => boolean): string[] =>
    status.groups.filter(matches).map((group) => `group ${group.group}`);
  const findNodes = (state: string, severity: Severity): string[] =>
    status.nodes
      .filter((node) => node.state === state && getNodeSeverity(node) === severity)
      .map((node) => node.name + (node.maintenance_remaining_s === null ? "" : " (in maintenance)"));

  addProblem(
    "critical",
    findGroups((group) => group.redundancy === "unavailable"),
    "unavailable: several slots are faulty",
  );
  if (damagedTitleCount > 0)
    problems.push({ severity: "critical", message: `titles with lost units: ${damagedTitleCount}` });
  const downHeadends = status.headends.filter((headend) => headend.state === "down").map((headend) => headend.name);
  addProblem("critical", downHeadends, "down");
  addProblem("critical", status.is_metadata_available ? [] : ["etcd"], "unavailable");
  for (const severity of ["critical", "warning"] as const) {
    addProblem(severity, findNodes("down", severity), "down");
    addProblem(severity, findNodes("suspected", severity), "unresponsive");
    addProblem(severity, findNodes("disk_failed", severity), "unable to write to disk");
    addProblem(
      severity,
      findGroups((group) => group.redundancy === "degraded" && getGroupSeverity(group, status.nodes) === severity),
      "playing without redundancy",
    );
  }
  addProblem(
    "warning",
    findGroups((group) => group.redundancy === "rebuilding"),
    "rebuilding",
  );
  addProblem(
    "warning",
    findGroups((group) => !group.is_admitting),
    "not admitting viewers",
  );
  addProblem(
    "warning",
    findGroups((group) => !group.has_spare),
    "without a free spare",
  );
  if (status.groups.length === 0)
    problems.push({ severity: "warning", message: "no group is formed; run `stripecast groups add`" });
  return problems.sort((first, second) => compareSeverities(first.severity, second.severity));
}
