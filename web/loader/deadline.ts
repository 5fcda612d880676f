/** When a segment is due. A skip or a higher speed advances that time while the segment's requests are open. */
export class Deadline {
  /** Set by the transfer that is running. */
  onAdvance: () => void = () => undefined;

  /** `timeMs` is null for the first segment of a start or seek, for which the viewer is waiting. */
  constructor(public timeMs: number | null) {}

  /** Ignores a later time. */
  advanceTo(timeMs: number): void {
    if (this.timeMs === null || timeMs >= this.timeMs) return;
    this.timeMs = timeMs;
    this.onAdvance();
  }
}
