/** Both intervals shrink with a higher speed, so that no unit passes without a report. */
const MIN_REPORT_INTERVAL_MS = 1000;
const MAX_REPORT_INTERVAL_MS = 2000;
/** A report follows the start of a unit by this much. */
const UNIT_MARGIN_MS = 100;

export type PlayerState = "playing" | "seeking" | "stalled" | "paused" | "stopped";

export interface PositionReport {
  seconds: number;
  state: PlayerState;
}

/** Stores the latest result of `getReport`. Rejects if that has failed, or after `signal`. */
export type ReportSender = (getReport: () => PositionReport, signal: AbortSignal) => Promise<void>;

/** Follows a video element. It knows the viewer's position also while the element has no frame of the playback. */
export class PlayheadTracker {
  private hasFrame = false;

  constructor(
    private readonly video: HTMLMediaElement,
    private seconds: number,
    signal: AbortSignal,
  ) {
    addListener(video, ["loadeddata", "emptied"], signal, ({ type }) => (this.hasFrame = type === "loadeddata"));
  }

  getReport(): PositionReport {
    const { video } = this;
    if (!this.hasFrame || video.readyState === video.HAVE_NOTHING) return { seconds: this.seconds, state: "seeking" };
    this.seconds = video.currentTime;
    const isStalled = video.readyState < video.HAVE_FUTURE_DATA;
    const playState = video.seeking ? "seeking" : isStalled ? "stalled" : "playing";
    return { seconds: this.seconds, state: video.ended ? "stopped" : video.paused ? "paused" : playState };
  }
}

export function addListener(
  target: EventTarget,
  types: string[],
  signal: AbortSignal,
  listener: (event: Event) => void,
  options?: EventListenerOptions,
): void {
  for (const type of types) {
    target.addEventListener(type, listener, options);
    signal.addEventListener("abort", () => target.removeEventListener(type, listener, options));
  }
}

/**
 * Reports each change of state at once, in place of a report in flight, and nothing more while the video is paused or
 * has ended. A position is stored as its unit, so one report at the start of each suffices while it plays.
 * `findUnitEnd` returns the end of the unit at a position, if that is known. `onFailure` returns whether to continue.
 */
export function reportPositions(
  video: HTMLMediaElement,
  tracker: PlayheadTracker,
  findUnitEnd: (seconds: number) => number | null,
  sendReport: ReportSender,
  onFailure: (error: unknown) => boolean,
  signal: AbortSignal,
): void {
  let controller = new AbortController();
  let timer = 0;
  let scheduledSpeed = 1;
  const cancelReport = (): void => {
    clearTimeout(timer);
    controller.abort();
  };
  const startReport = (): void => {
    cancelReport();
    const current = (controller = new AbortController());
    const { seconds, state } = tracker.getReport();
    const endSeconds = (state === "playing" ? findUnitEnd(seconds) : null) ?? seconds;
    const delayMs = (1000 * (endSeconds - seconds)) / (video.playbackRate || 1) + UNIT_MARGIN_MS;
    const speed = Math.max(1, video.playbackRate);
    const intervalMs = Math.min(Math.max(delayMs, MIN_REPORT_INTERVAL_MS / speed), MAX_REPORT_INTERVAL_MS / speed);
    const nextMs = performance.now() + intervalMs;
    scheduledSpeed = speed;
    let sentState: PlayerState | undefined;
    const getReport = (): PositionReport => {
      const report = tracker.getReport();
      sentState = report.state;
      return report;
    };
    const scheduleReport = (): void => {
      if (!current.signal.aborted) timer = setTimeout(startReport, nextMs - performance.now());
    };
    sendReport(getReport, current.signal).then(
      () => sentState === "paused" || sentState === "stopped" || scheduleReport(),
      (error: unknown) => current.signal.aborted || !onFailure(error) || scheduleReport(),
    );
  };
  addListener(video, ["play", "pause", "seeking", "ended"], signal, startReport);
  addListener(video, ["ratechange"], signal, () => video.playbackRate > scheduledSpeed && startReport());
  signal.addEventListener("abort", cancelReport);
  startReport();
}
