// Which nodes a playback avoids. This module has no clock and no I/O. Times are in milliseconds.

const MIN_PROBE_INTERVAL_MS = 5000;
const MAX_PROBE_INTERVAL_MS = 40000;
/** Three units of video and audio, which have different holders. */
const MAX_UNITS_WITHOUT_NODES = 6;

/**
 * A suspected node is avoided until it answers a probe. The first probe follows at once, when another server has just
 * delivered, so a node that was silent only because of the viewer's own outage returns within a round trip.
 */
export class NodeHealth {
  /** By server. `failureCount` counts suspicions and failed probes since the node last completed a unit. */
  private readonly nodes = new Map<string, { failureCount: number; probeMs: number | null; failureMs?: number }>();
  private unitCountWithoutNodes = 0;

  isSuspected(server: string): boolean {
    return (this.nodes.get(server)?.probeMs ?? null) !== null;
  }

  /** Whether gateways have delivered the last units, and no node has answered anything meanwhile. */
  isEveryNodeUnreachable(): boolean {
    return this.unitCountWithoutNodes >= MAX_UNITS_WITHOUT_NODES;
  }

  /**
   * A unit that was requested before the node's last failure does not count: video and audio wait through the same
   * silence, and a probe can be answered between their failovers.
   */
  suspectNode(server: string, requestMs: number, nowMs: number): void {
    if (!this.isSuspected(server) && this.isAfterLastFailure(server, requestMs)) this.recordFailure(server, nowMs);
  }

  /** Takes a map's word that a node is unavailable, unless the loader has its own evidence. */
  recordHint(server: string, nowMs: number): void {
    if (!this.nodes.has(server)) this.nodes.set(server, { failureCount: 2, probeMs: nowMs + MIN_PROBE_INTERVAL_MS });
  }

  /** Returns whether to probe `server` now. `finishProbe` must then follow. */
  startProbe(server: string, nowMs: number): boolean {
    const node = this.nodes.get(server);
    if (node === undefined || node.probeMs === null || nowMs < node.probeMs) return false;
    node.probeMs = Infinity;
    return true;
  }

  finishProbe(server: string, isAnswered: boolean, nowMs: number): void {
    const node = this.nodes.get(server);
    if (node?.probeMs !== Infinity) return;
    if (isAnswered) node.probeMs = null;
    else this.recordFailure(server, nowMs);
  }

  recordNodeResponse(): void {
    this.unitCountWithoutNodes = 0;
  }

  /**
   * `server` is null for a gateway. A unit that was requested before the node's last failure does not clear it: a
   * rebuilding node can have the audio track and lack the video track.
   */
  recordCompletedUnit(server: string | null, requestMs: number): void {
    if (server === null) ++this.unitCountWithoutNodes;
    else if (this.isAfterLastFailure(server, requestMs)) this.nodes.set(server, { failureCount: 0, probeMs: null });
  }

  private isAfterLastFailure(server: string, requestMs: number): boolean {
    return requestMs > (this.nodes.get(server)?.failureMs ?? -Infinity);
  }

  private recordFailure(server: string, nowMs: number): void {
    const count = this.nodes.get(server)?.failureCount ?? 0;
    const delayMs = count === 0 ? 0 : Math.min(MIN_PROBE_INTERVAL_MS * 2 ** (count - 1), MAX_PROBE_INTERVAL_MS);
    this.nodes.set(server, { failureCount: count + 1, probeMs: nowMs + delayMs, failureMs: nowMs });
  }
}
