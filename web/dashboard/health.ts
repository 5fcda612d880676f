// Decides what is wrong with a cluster, and how severe it is.

import type { ClusterStatus, GroupStatus, NodeStatus } from "./status.js";

const SEVERITIES = ["critical", "warning", "ok"] as const;
export type Severity = (typeof SEVERITIES)[number];

export interface Problem {
  severity: Severity;
  message: string;
}

export const NODE_SEVERITY: Record<NodeStatus["state"], Severity> = {
  active: "ok",
  spare: "ok",
  rebuilding: "warning",
  replaced: "warning",
  orphaned: "warning",
  suspected: "critical",
  down: "critical",
};

export const GROUP_SEVERITY: Record<GroupStatus["redundancy"], Severity> = {
  full: "ok",
  rebuilding: "warning",
  degraded: "critical",
  unavailable: "critical",
};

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
  const findServers = (state: string): string[] =>
    [...status.nodes, ...status.headends].filter((server) => server.state === state).map((server) => server.name);

  addProblem(
    "critical",
    findGroups((group) => group.redundancy === "unavailable"),
    "unavailable: several slots are faulty",
  );
  if (damagedTitleCount > 0)
    problems.push({ severity: "critical", message: `titles with lost units: ${damagedTitleCount}` });
  addProblem("critical", findServers("down"), "down");
  addProblem("critical", findServers("suspected"), "unresponsive");
  addProblem("critical", status.is_metadata_available ? [] : ["etcd"], "unavailable");
  addProblem(
    "critical",
    findGroups((group) => group.redundancy === "degraded"),
    "playing without redundancy",
  );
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
  return problems;
}
