// The servers that hold no slot, and the recent events.

import { createElement, formatTime } from "./elements.js";
import { getNodeSeverity, type Severity } from "./health.js";
import type { ClusterStatus } from "./status.js";
import { setKey } from "./update_dom.js";

const MAX_EVENT_COUNT = 12;

const EVENT_SEVERITY: Partial<Record<string, Severity>> = {
  node_suspected: "critical",
  metadata_unavailable: "critical",
  spare_assigned: "warning",
  node_recovered: "ok",
  metadata_available: "ok",
  rebuild_completed: "ok",
  slot_returned: "ok",
};

function renderServer(name: string, state: string, severity: Severity): HTMLElement {
  return setKey(
    name,
    createElement("li", severity, createElement("span", "name", name), createElement("span", "badge", state)),
  );
}

export function renderServers({ headends, gateways, nodes }: ClusterStatus): HTMLElement[] {
  return [
    ...[...headends, ...gateways].map(({ name, state }) =>
      renderServer(name, state, state === "up" ? "ok" : "critical"),
    ),
    ...nodes
      .filter(({ slot }) => slot === null)
      .map((node) => renderServer(node.name, node.state, getNodeSeverity(node))),
  ];
}

export function renderEvents({ events }: ClusterStatus): HTMLElement[] {
  return events
    .slice(-MAX_EVENT_COUNT)
    .reverse()
    .map((event) => {
      const time = createElement("time", "muted", formatTime(event.time_unix_s));
      const item = createElement("li", EVENT_SEVERITY[event.type] ?? "", time, event.message);
      return setKey(`${event.time_unix_s} ${event.message}`, item);
    });
}
