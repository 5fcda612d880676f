// A track's map.json, which docs/loader-protocol.md describes.
import type { TimeSpan } from "./startup_policy.js";

export interface NodeMap {
  ticket: string;
  group_version: number;
  node_urls: string[];
  unavailable_slots: number;
  parity_count: number;
  holders: number[];
  alternates: number[];
}

export interface SegmentMap {
  track: string;
  kind: "video" | "audio";
  timescale: number;
  segment_times: number[];
  segment_first_units: number[];
  unit_lengths: number[];
  nodes?: NodeMap;
}

export interface Segment extends TimeSpan {
  index: number;
  /** Those that have samples. */
  units: number[];
  expectedLength: number;
}

export interface NodeChoice {
  slot: number;
  /** The mask of the slots without which the node reconstructs the unit; 0 for its holder. */
  avoidedSlots: number;
}

/** Returns null after the last segment. */
export function getSegment(map: SegmentMap, index: number): Segment | null {
  if (index < 0 || index + 1 >= map.segment_times.length) return null;
  const units = [];
  for (let unit = map.segment_first_units[index]; unit < map.segment_first_units[index + 1]; ++unit) {
    if (map.unit_lengths[unit] > 0) units.push(unit);
  }
  return {
    index,
    units,
    expectedLength: units.reduce((sum, unit) => sum + map.unit_lengths[unit], 0),
    startSeconds: map.segment_times[index] / map.timescale,
    endSeconds: map.segment_times[index + 1] / map.timescale,
  };
}

/** `fileName` is `FIRST-LAST.m4s` or `tTIME.m4s`. Returns null if the map lists no such segment. */
export function findSegment(map: SegmentMap, fileName: string): Segment | null {
  const [, time, first, last] = (/^(?:t(\d+)|(\d+)-(\d+))\.m4s$/.exec(fileName) ?? []) as (string | undefined)[];
  if (time !== undefined) return getSegment(map, map.segment_times.indexOf(Number(time)));
  const segment = getSegment(map, map.segment_first_units.indexOf(Number(first)));
  return segment?.units[segment.units.length - 1] === Number(last) ? segment : null;
}

/** Returns the holder of `unit`, and then its alternates. */
export function listNodeChoices(nodes: NodeMap, unit: number, isSuspected: (slot: number) => boolean): NodeChoice[] {
  const holder = nodes.holders[unit];
  const alternates = nodes.alternates.slice(unit * nodes.parity_count, (unit + 1) * nodes.parity_count);
  const suspectedSlots = [...nodes.node_urls.keys()].filter(isSuspected);
  const chooseAlternate = (slot: number, rank: number): NodeChoice => {
    // An alternate is asked only after those before it have failed.
    const faultySlots = new Set([holder, ...alternates.slice(0, rank), ...suspectedSlots]);
    faultySlots.delete(slot);
    const avoided = [...faultySlots].slice(0, nodes.parity_count);
    return { slot, avoidedSlots: avoided.reduce((mask, faultySlot) => mask | (1 << faultySlot), 0) };
  };
  return [{ slot: holder, avoidedSlots: 0 }, ...alternates.map(chooseAlternate)];
}
