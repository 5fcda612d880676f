// When a segment is due, and when the first one of a start or seek may play. This module has no clock and no I/O.
import { FAILOVER_SLACK_MS, SILENCE_TIMEOUT_MS } from "./transfer_policy.js";

export const MAX_WITHHOLDING_MS = 4000;
/** The segments of video and audio begin within this time of each other. */
const ALIGNMENT_SECONDS = 0.25;
const MAX_SEGMENT_SECONDS = 12;
/** The least time that a pushed unit has until it plays. It bounds a lead while the playhead may not be set yet. */
const MIN_NODE_LEAD_SECONDS = 3;
/** Nodes give a unit only spare capacity until it is due within this time. */
const SCHEDULED_LEAD_MS = 6000;
const DEADLINE_TOLERANCE_MS = 1000;

export interface TimeSpan {
  startSeconds: number;
  endSeconds: number;
}

export interface Playhead {
  /** Before the first frame, a library may not have set it yet. */
  seconds: number;
  rate: number;
  /** The element has no frame at `seconds` yet, after a start or a seek. */
  isWaiting: boolean;
}

export interface Urgency {
  /** Null for the first segment of a start or seek. */
  leadMs: number | null;
  /** If set, the segment is withheld until the next one would survive a failover within this time. */
  playableMs?: number;
}

/** `previousEndSeconds` is the end of the last requested segment of the same kind, in any rendition. */
export function decideUrgency(segment: TimeSpan, playhead: Playhead, previousEndSeconds: number | null): Urgency {
  const toMs = (seconds: number): number => (1000 * Math.max(0, seconds)) / (playhead.rate || 1);
  const leadSeconds = segment.startSeconds - playhead.seconds;
  if (!playhead.isWaiting) {
    // When hls.js gets another audio track's segment at the playhead, it removes the old track's later segments.
    const replacesBuffer = leadSeconds <= 0 && segment.endSeconds + ALIGNMENT_SECONDS < (previousEndSeconds ?? 0);
    return replacesBuffer ? { leadMs: 0, playableMs: 0 } : { leadMs: toMs(leadSeconds) };
  }
  const playableSeconds = segment.endSeconds - playhead.seconds;
  if (leadSeconds < ALIGNMENT_SECONDS && playableSeconds > -MAX_SEGMENT_SECONDS)
    return playableSeconds > 0 ? { leadMs: null, playableMs: toMs(playableSeconds) } : { leadMs: null };
  if (Math.abs(segment.startSeconds - (previousEndSeconds ?? Infinity)) < ALIGNMENT_SECONDS)
    return { leadMs: toMs(Math.min(leadSeconds, MIN_NODE_LEAD_SECONDS)) };
  return { leadMs: null, playableMs: toMs(segment.endSeconds - segment.startSeconds) };
}

/**
 * Returns whether a segment that is due in `playableMs`, and needs `remainingMs` more, would survive a failover. One
 * that is running has already detected its fault, so it needs no time for the silence timeout.
 */
export function canSurviveFailover(remainingMs: number, playableMs: number, isFailoverRunning = false): boolean {
  return remainingMs + FAILOVER_SLACK_MS - (isFailoverRunning ? SILENCE_TIMEOUT_MS : 0) <= playableMs;
}

/** Returns the time until the playhead reaches `segment`. */
export function measureLeadMs(segment: TimeSpan, playhead: Playhead): number {
  return (1000 * Math.max(0, segment.startSeconds - playhead.seconds)) / (playhead.rate || 1);
}

/**
 * A skip inside the buffer, or a higher speed, makes a prefetch urgent, and a library lets its request run. Returns the
 * lead with which to repeat a request that has claimed `claimedLeadMs` from now, or null to keep it.
 */
export function reviseLead(segment: TimeSpan, playhead: Playhead, claimedLeadMs: number): number | null {
  const leadMs = measureLeadMs(segment, playhead);
  const isOutdated = claimedLeadMs > Math.max(SCHEDULED_LEAD_MS, leadMs + DEADLINE_TOLERANCE_MS);
  return isOutdated && segment.endSeconds > playhead.seconds ? leadMs : null;
}
