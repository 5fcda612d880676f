// One panel for each group: its slots, its reconstruction chain and its rebuilds.

import {
  createElement,
  createMeter,
  formatBytes,
  formatCount,
  formatDuration,
  formatPercent,
  formatRate,
  formatSlack,
} from "./elements.js";
import { compareSeverities, getGroupSeverity, getNodeSeverity } from "./health.js";
import { type ClusterStatus, findMinSlack, type GroupStatus, type NodeStatus, sumBy } from "./status.js";
import { setKey } from "./update_dom.js";

function renderSlot(node: NodeStatus): HTMLElement {
  const detail =
    node.maintenance_remaining_s === null
      ? formatRate(node.egress_mbit)
      : `maintenance, ${formatDuration(node.maintenance_remaining_s)}`;
  const slot = createElement(
    "div",
    `slot ${getNodeSeverity(node)}`,
    createElement("span", "name", node.name),
    createElement("strong", "", node.state === "active" ? formatPercent(node.link_load) : node.state),
    createMeter(node.link_load),
    createElement("span", "muted", detail),
  );
  slot.title = [
    `${node.name}: slot ${node.slot}, failure domain ${node.failure_domain}`,
    `Link load ${formatPercent(node.link_load)}, least slack ${formatSlack(node.min_slack_s)}`,
    `${formatBytes(node.stored_bytes)} stored, ${formatBytes(node.free_bytes)} free`,
  ].join("\n");
  return slot;
}

function renderChain(nodes: NodeStatus[]): HTMLElement[] {
  const rate = sumBy(nodes, (node) => node.reconstructions_per_second);
  if (rate === 0 && nodes.every((node) => node.state === "active" && node.active_chain_count === 0)) return [];
  const hops = nodes.map((node) => createElement("span", node.state === "active" ? "hop" : ""));
  const caption = `XOR chain through the survivors: ${rate < 10 ? rate.toFixed(1) : formatCount(rate)} units per second`;
  return [createElement("div", "chain", ...hops), createElement("p", "chain-caption", caption)];
}

function renderRebuild({ name, slot, rebuild }: NodeStatus): HTMLElement[] {
  if (!rebuild) return [];
  const progress = `${formatBytes(rebuild.done_bytes)} of ${formatBytes(rebuild.total_bytes)}`;
  const remaining = rebuild.remaining_s === null ? "" : `, ${formatDuration(rebuild.remaining_s)} remaining`;
  return [
    createElement(
      "div",
      `rebuild ${rebuild.is_blocked ? "critical" : "warning"}`,
      createElement(
        "strong",
        "",
        rebuild.is_blocked ? `The rebuild of slot ${slot} on ${name} is blocked` : `Rebuilding slot ${slot} on ${name}`,
      ),
      createMeter(rebuild.done_bytes / rebuild.total_bytes),
      createElement(
        "span",
        "",
        progress +
          (rebuild.is_blocked ? "; it needs more of its peers" : ` at ${formatRate(rebuild.mbit)}${remaining}`),
      ),
    ),
  ];
}

function describeViewers(group: GroupStatus): string {
  const capacityText = group.capacity_viewers > 0 ? `of ${formatCount(group.capacity_viewers)} viewers` : "admitted";
  const stallText = group.stalled_viewers > 0 ? `, ${formatCount(group.stalled_viewers)} stalled` : "";
  return `${formatCount(group.admitted_viewers)} ${capacityText}${stallText}`;
}

function describeTolerance({ size, parity_count: parityCount, tolerable_faults: faultCount }: GroupStatus): string {
  return `${size - parityCount}+${parityCount}, survives ${faultCount} more ${faultCount === 1 ? "fault" : "faults"}`;
}

function renderGroup(group: GroupStatus, nodes: NodeStatus[]): HTMLElement {
  const state = group.redundancy === "full" ? "redundant" : group.redundancy;
  const heading = createElement(
    "div",
    "group-heading",
    createElement("h3", "", `Group ${group.group}`),
    createElement("span", "badge", group.is_draining ? `${state}, draining` : state),
    createElement(
      "span",
      "muted",
      `${describeTolerance(group)} · owner ${group.owner} · least slack ${formatSlack(findMinSlack(nodes))}`,
    ),
    describeViewers(group),
    createMeter(group.capacity_viewers && group.admitted_viewers / group.capacity_viewers),
  );
  const slots = createElement("div", "slots", ...nodes.map(renderSlot));
  return createElement(
    "article",
    `panel group ${getGroupSeverity(group, nodes)}`,
    heading,
    slots,
    ...(group.redundancy === "unavailable" ? [] : renderChain(nodes)),
    ...nodes.flatMap(renderRebuild),
  );
}

/** Unavailable groups come first, and then the others by severity. */
export function renderGroups({ groups, nodes }: ClusterStatus): HTMLElement[] {
  const findNodes = (group: GroupStatus): NodeStatus[] => nodes.filter((node) => node.group === group.group);
  const isUnavailable = (group: GroupStatus): number => Number(group.redundancy === "unavailable");
  return [...groups]
    .sort(
      (first, second) =>
        isUnavailable(second) - isUnavailable(first) ||
        compareSeverities(getGroupSeverity(first, nodes), getGroupSeverity(second, nodes)),
    )
    .map((group) => setKey(String(group.group), renderGroup(group, findNodes(group))));
}
