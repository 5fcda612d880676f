// Decides what is wrong with a cluster, and how severe it is.

import { formatCount } from "./elements.js";
import {
  type CatalogSummary,
  type ClusterStatus,
  countRefusals,
  countStalls,
  describeNode,
  groupBy,
  type GroupStatus,
  type NodeStatus,
  sumBy,
} from "./status.js";

// Some viewers always stall on their own downlinks, so stalls are a problem from these shares of the viewers on.
const WARNING_STALL_SHARE = 0.01;
const CRITICAL_STALL_SHARE = 0.05;

const SEVERITIES = ["critical", "warning", "ok"] as const;
export type Severity = (typeof SEVERITIES)[number];

export interface Problem {
  severity: Severity;
  message: string;
  remedy?: string;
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
  damaged: "critical",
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
  const isAtRisk = group.tolerable_faults === 0 && nodes.some(hasFailed);
  return group.redundancy === "degraded" && !isAtRisk ? "warning" : GROUP_SEVERITY[group.redundancy];
}

export function compareSeverities(first: Severity, second: Severity): number {
  return SEVERITIES.indexOf(first) - SEVERITIES.indexOf(second);
}

function isDegraded(group: GroupStatus, tolerableFaultCount: number): boolean {
  return group.redundancy === "degraded" && group.tolerable_faults === tolerableFaultCount;
}

/** The second condition holds if other programs have filled the disk. */
function isDiskFull(node: NodeStatus): boolean {
  return node.free_bytes < 0.1 * (node.stored_bytes + node.free_bytes) || node.free_bytes < 0.01 * node.total_bytes;
}

function findViewerProblems(status: ClusterStatus): Problem[] {
  const problems: Problem[] = [];
  const viewerCount = sumBy(status.groups, (group) => group.admitted_viewers);
  const { stalled_viewers: stalledCount, recent_stall_count: stallCount } = countStalls(status);
  if (stalledCount > WARNING_STALL_SHARE * viewerCount) {
    problems.push({
      severity: stalledCount > CRITICAL_STALL_SHARE * viewerCount ? "critical" : "warning",
      message: `${formatCount(stalledCount)} ${stalledCount > 1 ? "viewers are" : "viewer is"} stalled`,
    });
  } else if (stallCount > WARNING_STALL_SHARE * viewerCount) {
    problems.push({ severity: "warning", message: `stalls in the last minute: ${formatCount(stallCount)}` });
  }
  const { count, resources } = countRefusals(status);
  if (count > 0) {
    const message = `viewers are being refused: ${formatCount(count)} in the last minute (${resources.join(", ")})`;
    problems.push({ severity: "warning", message });
  }
  return problems;
}

function findCatalogProblems(catalog: CatalogSummary | Error): Problem[] {
  if (catalog instanceof Error)
    return [{ severity: "warning", message: `the state of the titles is unknown: ${catalog.message}` }];
  return Object.entries({
    "titles with lost units": catalog.damaged_title_count - catalog.unavailable_title_count,
    "titles in unavailable groups": catalog.unavailable_title_count,
  })
    .filter(([, count]) => count > 0)
    .map(([description, count]) => ({ severity: "critical", message: `${description}: ${formatCount(count)}` }));
}

/** Returns the problems, the most severe first. `catalog` is an error if the head-end could not summarize it. */
export function findProblems(status: ClusterStatus, catalog: CatalogSummary | Error): Problem[] {
  const problems = findViewerProblems(status);
  // Other head-ends may still reach etcd, and change slots and owners without this one's knowledge.
  const etcdMessage = "etcd is unavailable to this head-end, so the states below may be outdated";
  if (!status.is_metadata_available) problems.unshift({ severity: "critical", message: etcdMessage });
  const addProblem = (severity: Severity, names: string[], description: string, remedy?: string): void => {
    const subject = names.length > 3 ? `${names[0]} and ${names.length - 1} more` : names.join(", ");
    if (names.length > 0)
      problems.push({ severity, message: `${subject} ${names.length > 1 ? "are" : "is"} ${description}`, remedy });
  };
  const nodesByMachine = groupBy(status.nodes, (node) => node.machine);
  // Such a machine is named instead of its nodes.
  const downMachines = new Set(
    status.machines.filter((machine) => machine.state === "down" && machine.node_count > 1).map(({ name }) => name),
  );
  const findMachines = (severity: Severity): string[] =>
    [...downMachines].flatMap((name) => {
      const members = nodesByMachine.get(name) ?? [];
      if (members.some((node) => getNodeSeverity(node) === "critical") !== (severity === "critical")) return [];
      const isInMaintenance = severity === "warning" && members.some((node) => node.maintenance_remaining_s !== null);
      return [`machine ${name} (${isInMaintenance ? "in maintenance" : `${members.length} disks`})`];
    });
  const findGroups = (matches: (group: GroupStatus) => boolean): string[] =>
    status.groups.filter(matches).map((group) => `group ${group.group}`);
  const findNodes = (state: string, severity: Severity, nodes = status.nodes): string[] =>
    nodes
      .filter((node) => node.state === state && getNodeSeverity(node) === severity && !downMachines.has(node.machine))
      .map((node) => describeNode(node) + (node.maintenance_remaining_s === null ? "" : " (in maintenance)"));

  addProblem(
    "critical",
    findGroups((group) => group.redundancy === "unavailable"),
    "unavailable: several slots are faulty",
    "start the nodes of its faulty slots",
  );
  addProblem(
    "critical",
    status.unrestored_groups.map((group) => `group ${group}`),
    "unavailable: no majority has answered since the loss of etcd",
  );
  problems.push(...findCatalogProblems(catalog));
  const downHeadends = status.headends.filter((headend) => headend.state === "down").map((headend) => headend.name);
  addProblem("critical", downHeadends, "down");
  const downGateways = status.gateways.filter((gateway) => gateway.state === "down").map((gateway) => gateway.name);
  addProblem(downGateways.length === status.gateways.length ? "critical" : "warning", downGateways, "down");
  const holders = status.nodes.filter((node) => node.slot !== null);
  const otherNodes = status.nodes.filter((node) => node.slot === null);
  const otherNodeRemedy = holders.some((node) => node.state === "rebuilding")
    ? "start the node, or wait until the rebuild is complete"
    : "start the node, or run `stripecast nodes retire`";
  for (const severity of ["critical", "warning"] as const) {
    addProblem(severity, findMachines(severity), "down", "check its power and network, and start it");
    addProblem(
      severity,
      findNodes("down", severity, holders),
      "down",
      "start the node, or run `stripecast nodes replace`",
    );
    addProblem(severity, findNodes("down", severity, otherNodes), "down", otherNodeRemedy);
    addProblem(severity, findNodes("suspected", severity), "unresponsive", "check the node's log, disk and link");
    addProblem(severity, findNodes("disk_failed", severity), "unable to write to disk", "replace the disk");
    addProblem(
      severity,
      findGroups((group) => isDegraded(group, 0) && getGroupSeverity(group, status.nodes) === severity),
      "playing without redundancy",
    );
  }
  addProblem(
    "warning",
    findGroups((group) => isDegraded(group, 1)),
    "degraded, but able to survive one more fault",
  );
  addProblem("warning", findNodes("orphaned", "warning"), "holding files of a group that this head-end does not list");
  addProblem("warning", findNodes("replaced", "warning"), "replaced and not yet free");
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
    "add a node on a machine that has no slot of that group",
  );
  addProblem(
    "warning",
    status.nodes.filter(isDiskFull).map(describeNode),
    "short of disk space",
    "delete titles, or add a group and run `stripecast groups rebalance`",
  );
  if (status.groups.length + status.unrestored_groups.length === 0)
    problems.push({ severity: "warning", message: "no group is formed; run `stripecast groups add`" });
  return problems.sort((first, second) => compareSeverities(first.severity, second.severity));
}
