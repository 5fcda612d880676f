// The servers that hold no slot, and the recent events.

import { createElement, formatCount, formatDate, formatTime } from "./elements.js";
import { getNodeSeverity, type Severity } from "./health.js";
import { type ClusterStatus, groupBy } from "./status.js";
import { getEventKey } from "./status_history.js";
import { setKey } from "./update_dom.js";

const MAX_EVENT_COUNT = 12;
/** More servers of one kind and state share one row. */
const MAX_ROW_COUNT = 6;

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
  const getSeverity = (state: string): Severity => (state === "up" ? "ok" : "critical");
  const servers = [
    ...headends.map(({ name, state }) => ({ kind: "head-ends", name, state, severity: getSeverity(state) })),
    ...gateways.map(({ name, state }) => ({ kind: "gateways", name, state, severity: getSeverity(state) })),
    ...nodes
      .filter(({ slot }) => slot === null)
      .map((node) => ({ kind: "nodes", name: node.name, state: node.state, severity: getNodeSeverity(node) })),
  ];
  return [...groupBy(servers, ({ kind, state }) => `${kind} ${state}`).values()].flatMap((members) => {
    if (members.length <= MAX_ROW_COUNT)
      return members.map(({ name, state, severity }) => renderServer(name, state, severity));
    const [{ kind, state, severity }] = members;
    const row = renderServer(`${formatCount(members.length)} ${kind}`, state, severity);
    row.title = members.map(({ name }) => name).join(", ");
    return [row];
  });
}

export function renderEvents({ events }: ClusterStatus): HTMLElement[] {
  return events
    .slice(-MAX_EVENT_COUNT)
    .reverse()
    .map((event) => {
      const time = createElement("time", "muted", `${formatDate(event.time_unix_s)} ${formatTime(event.time_unix_s)}`);
      const item = createElement("li", EVENT_SEVERITY[event.type] ?? "", time, event.message);
      return setKey(getEventKey(event), item);
    });
}
