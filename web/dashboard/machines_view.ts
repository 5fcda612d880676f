// One card for each machine, with a cell for each of its disks.

import { createElement, createMeter, formatBytes, formatDuration, formatPercent, formatRate } from "./elements.js";
import { compareSeverities, getNodeSeverity, type Severity } from "./health.js";
import { type ClusterStatus, describeNode, groupBy, type MachineStatus, type NodeStatus, sumBy } from "./status.js";
import { setKey } from "./update_dom.js";

export function renderCells(nodes: NodeStatus[]): HTMLElement {
  const cells = nodes.map((node) => {
    const cell = createElement("span", `cell ${getNodeSeverity(node)}${node.slot === null ? " unassigned" : ""}`);
    const slotText = node.slot === null ? "" : `, slot ${node.slot} of group ${node.group}`;
    cell.title = `${describeNode(node)}: ${node.state}${slotText}, ${formatBytes(node.free_bytes)} free`;
    return cell;
  });
  return createElement("div", "cells", ...cells);
}

function describeState(machine: MachineStatus, nodes: NodeStatus[], linkLoad: number): string {
  if (machine.maintenance_remaining_s !== null)
    return `maintenance, ${formatDuration(machine.maintenance_remaining_s)}`;
  if (machine.state === "down") return "down";
  const faultyNodes = nodes.filter((node) => getNodeSeverity(node) !== "ok");
  if (faultyNodes.length > 1) return `${faultyNodes.length} disks need attention`;
  if (faultyNodes.length === 1) return `${faultyNodes[0].disk ?? faultyNodes[0].name}: ${faultyNodes[0].state}`;
  return formatPercent(linkLoad);
}

function renderMachine(machine: MachineStatus, nodes: NodeStatus[], severity: Severity): HTMLElement {
  const egressMbit = sumBy(nodes, (node) => node.egress_mbit);
  const linkLoad = machine.link_mbit && egressMbit / machine.link_mbit;
  const heading = createElement(
    "div",
    "card-heading",
    createElement("span", "name", machine.name),
    createElement("span", "muted", describeState(machine, nodes, linkLoad)),
  );
  const card = createElement("div", `card machine ${severity}`, heading, renderCells(nodes), createMeter(linkLoad));
  card.title = `${machine.name}: ${formatRate(egressMbit)} of ${formatRate(machine.link_mbit)}`;
  return setKey(machine.name, card);
}

/** The most severe come first. Returns nothing if each node is a machine of its own, because the groups show those. */
export function renderMachines({ machines, nodes }: ClusterStatus): HTMLElement[] {
  if (nodes.every((node) => node.disk === null)) return [];
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  const nodesByMachine = groupBy(
    [...nodes].sort((first, second) => compareNames(first.name, second.name)),
    (node) => node.machine,
  );
  return machines
    .map((machine) => {
      const members = nodesByMachine.get(machine.name) ?? [];
      return { machine, members, severity: members.map(getNodeSeverity).sort(compareSeverities).at(0) ?? "ok" };
    })
    .sort(
      (first, second) =>
        compareSeverities(first.severity, second.severity) || compareNames(first.machine.name, second.machine.name),
    )
    .map(({ machine, members, severity }) => renderMachine(machine, members, severity));
}
