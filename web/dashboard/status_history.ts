// What the page derives from several answers of the head-end.

import { type ClusterEvent, type ClusterStatus, sumBy } from "./status.js";

/** A node measures its egress over 1 s, but sends to each viewer only about once in each stripe of units. */
const EGRESS_SAMPLE_COUNT = 10;
const MAX_EVENT_COUNT = 200;

let egressSamples = new Map<string, number[]>();
let knownEvents: ClusterEvent[] = [];

export function getEventKey(event: ClusterEvent): string {
  return `${event.time_unix_s} ${event.message}`;
}

/** Returns `status` with the mean egress of the last answers, and with the events that a restart has removed. */
export function mergeWithHistory(status: ClusterStatus): ClusterStatus {
  const previousSamples = egressSamples;
  egressSamples = new Map();
  const nodes = status.nodes.map((node) => {
    const earlierSamples = node.state === "down" ? [] : (previousSamples.get(node.name) ?? []);
    const samples = [...earlierSamples, node.egress_mbit].slice(-EGRESS_SAMPLE_COUNT);
    egressSamples.set(node.name, samples);
    const egressMbit = sumBy(samples, (sample) => sample) / samples.length;
    return { ...node, egress_mbit: egressMbit, link_load: node.link_mbit && egressMbit / node.link_mbit };
  });
  const eventsByKey = new Map([...knownEvents, ...status.events].map((event) => [getEventKey(event), event]));
  knownEvents = [...eventsByKey.values()]
    .sort((first, second) => first.time_unix_s - second.time_unix_s)
    .slice(-MAX_EVENT_COUNT);
  return { ...status, nodes, events: knownEvents };
}
