// The cluster's totals, each with a chart of its recent values.

import { createElement, formatCount, formatPercent, formatRate, formatSlack } from "./elements.js";
import { type ClusterStatus, countRefusals, countStalls, findMinSlack, groupBy, sumBy } from "./status.js";

const HISTORY_LENGTH = 60;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const histories = new Map<string, (number | null)[]>();

/** A null value leaves a gap. */
function createSparkline(values: (number | null)[]): SVGElement {
  const maximum = Math.max(...values.map((value) => value ?? 0)) || 1;
  const runs: { x: number; y: number }[][] = [[]];
  values.forEach((value, index) => {
    const x = HISTORY_LENGTH - values.length + index;
    if (value === null) runs.push([]);
    else runs[runs.length - 1].push({ x, y: 98 - (90 * Math.max(value, 0)) / maximum });
  });
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH - 1} 100`);
  chart.setAttribute("preserveAspectRatio", "none");
  for (const run of runs.filter(({ length }) => length > 0)) {
    const points = run.map(({ x, y }) => `${x},${y}`).join(" ");
    chart
      .appendChild(document.createElementNS(SVG_NAMESPACE, "polygon"))
      .setAttribute("points", `${run[0].x},100 ${points} ${run[run.length - 1].x},100`);
    chart.appendChild(document.createElementNS(SVG_NAMESPACE, "polyline")).setAttribute("points", points);
  }
  return chart;
}

function renderMetric(label: string, value: number | null, text: string, detail: string): HTMLElement {
  const history = [...(histories.get(label) ?? []), value].slice(-HISTORY_LENGTH);
  histories.set(label, history);
  return createElement(
    "div",
    "panel metric",
    createElement("h2", "", label),
    createElement("strong", "", text),
    createElement("span", "muted", detail),
    createSparkline(history),
  );
}

/** Also appends the values of `status` to the charts. */
export function renderMetrics(status: ClusterStatus): HTMLElement[] {
  const { groups, nodes } = status;
  const { stalled_viewers: stalledCount, recent_stall_count: stallCount } = countStalls(status);
  const refusalCount = countRefusals(status).count;
  const idleCount = sumBy(groups, (group) => group.idle_viewers);
  const viewerCount = sumBy(groups, (group) => group.admitted_viewers) - idleCount;
  const capacity = sumBy(groups, (group) => group.capacity_viewers);
  const egressMbit = sumBy(nodes, (node) => node.egress_mbit);
  const nodesByMachine = groupBy(nodes, (node) => node.machine);
  const linkLoads = status.machines.map(
    ({ name, link_mbit: linkMbit }) =>
      linkMbit && sumBy(nodesByMachine.get(name) ?? [], (node) => node.egress_mbit) / linkMbit,
  );
  const maxLinkLoad = Math.max(0, ...linkLoads);
  const minSlack = findMinSlack(nodes);
  const reconstructionRate = sumBy(nodes, (node) => node.reconstructions_per_second);
  return [
    renderMetric(
      "Viewers",
      viewerCount,
      formatCount(viewerCount),
      `and ${formatCount(idleCount)} idle, of ${formatCount(capacity)} admissible`,
    ),
    renderMetric(
      "Stalled viewers",
      stalledCount,
      formatCount(stalledCount),
      `stalls in 1 min: ${formatCount(stallCount)}`,
    ),
    renderMetric("Refusals", refusalCount, formatCount(refusalCount), "in 1 min"),
    renderMetric("Egress", egressMbit, formatRate(egressMbit), `busiest link ${formatPercent(maxLinkLoad)}`),
    renderMetric("Least slack", minSlack, formatSlack(minSlack), "of the units sent"),
    renderMetric("Reconstruction", reconstructionRate, formatCount(reconstructionRate), "units per second"),
  ];
}
