// A panel for each group, with its slots, reconstruction chain and rebuilds. In a large cluster, most are small cards.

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
import { renderCells } from "./machines_view.js";
import {
  type ClusterStatus,
  describeNode,
  findMinSlack,
  groupBy,
  type GroupStatus,
  type NodeStatus,
  sumBy,
} from "./status.js";
import { setKey } from "./update_dom.js";

const MAX_PANEL_COUNT = 6;
/** With more groups than MAX_PANEL_COUNT, this many faulty ones get a panel. */
const FAULTY_PANEL_COUNT = 2;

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
    `${describeNode(node)}: slot ${node.slot}, failure domain ${node.failure_domain}`,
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

function renderCard(group: GroupStatus, nodes: NodeStatus[], isSelected: boolean): HTMLElement {
  const load = group.capacity_viewers && group.admitted_viewers / group.capacity_viewers;
  const heading = createElement(
    "div",
    "card-heading",
    createElement("span", "name", `Group ${group.group}`),
    createElement("span", "muted", group.redundancy === "full" ? formatPercent(load) : group.redundancy),
  );
  const card = createElement("button", `card ${getGroupSeverity(group, nodes)}`, heading, renderCells(nodes));
  card.append(createMeter(load));
  card.title = describeViewers(group);
  card.setAttribute("aria-pressed", String(isSelected));
  return card;
}

/** Unavailable groups come first, and then the others by severity. `selectedGroup` always has a panel. */
export function renderGroups(
  { groups, nodes }: ClusterStatus,
  selectedGroup: number | null,
): { panels: HTMLElement[]; cards: HTMLElement[] } {
  const nodesByGroup = groupBy(nodes, (node) => node.group);
  const isUnavailable = (group: GroupStatus): number => Number(group.redundancy === "unavailable");
  const entries = groups
    .map((group) => {
      const members = nodesByGroup.get(group.group) ?? [];
      return { group, members, severity: getGroupSeverity(group, members), isSelected: group.group === selectedGroup };
    })
    .sort(
      (first, second) =>
        isUnavailable(second.group) - isUnavailable(first.group) || compareSeverities(first.severity, second.severity),
    );
  const isLarge = groups.length > MAX_PANEL_COUNT;
  return {
    panels: entries
      .filter(
        ({ severity, isSelected }, index) =>
          !isLarge || isSelected || (severity !== "ok" && index < FAULTY_PANEL_COUNT),
      )
      .map(({ group, members }) => setKey(String(group.group), renderGroup(group, members))),
    cards: (isLarge ? entries : []).map(({ group, members, isSelected }) =>
      setKey(String(group.group), renderCard(group, members, isSelected)),
    ),
  };
}
