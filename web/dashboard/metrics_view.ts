// The cluster's totals, each with a chart of its recent values.

import { createElement, formatCount, formatPercent, formatRate, formatSlack } from "./elements.js";
import { type ClusterStatus, countRefusals, countStalls, findMinSlack, sumBy } from "./status.js";

const HISTORY_LENGTH = 60;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const histories = new Map<string, number[]>();

function createSparkline(values: number[]): SVGElement {
  const maximum = Math.max(...values) || 1;
  const firstX = HISTORY_LENGTH - values.length;
  const points = values
    .map((value, index) => `${firstX + index},${98 - (90 * Math.max(value, 0)) / maximum}`)
    .join(" ");
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH - 1} 100`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart
    .appendChild(document.createElementNS(SVG_NAMESPACE, "polygon"))
    .setAttribute("points", `${firstX},100 ${points} ${HISTORY_LENGTH - 1},100`);
  chart.appendChild(document.createElementNS(SVG_NAMESPACE, "polyline")).setAttribute("points", points);
  return chart;
}

function renderMetric(label: string, value: number, text: string, detail: string): HTMLElement {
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
  const viewerCount = sumBy(groups, (group) => group.admitted_viewers);
  const capacity = sumBy(groups, (group) => group.capacity_viewers);
  const egressMbit = sumBy(nodes, (node) => node.egress_mbit);
  const maxLinkLoad = Math.max(0, ...nodes.map((node) => node.link_load));
  const minSlack = findMinSlack(nodes);
  const reconstructionRate = sumBy(nodes, (node) => node.reconstructions_per_second);
  return [
    renderMetric("Viewers", viewerCount, formatCount(viewerCount), `of ${formatCount(capacity)} admissible`),
    renderMetric(
      "Stalled viewers",
      stalledCount,
      formatCount(stalledCount),
      `stalls in 1 min: ${formatCount(stallCount)}`,
    ),
    renderMetric("Refusals", refusalCount, formatCount(refusalCount), "in 1 min"),
    renderMetric("Egress", egressMbit, formatRate(egressMbit), `busiest link ${formatPercent(maxLinkLoad)}`),
    renderMetric("Least slack", minSlack ?? 0, formatSlack(minSlack), "of the units sent"),
    renderMetric("Reconstruction", reconstructionRate, formatCount(reconstructionRate), "units per second"),
  ];
}
