import { FileLoader, type ProgressListener } from "./file_loader.js";
import { GatewayClient, type PlaybackInfo } from "./gateway_client.js";
import { createAbortError, getErrorStatus, type HttpError } from "./http_error.js";
import { PreRollLoader } from "./long_gops.js";
import {
  addListener,
  type PlayerState,
  PlayheadTracker,
  type PositionReport,
  reportPositions,
} from "./position_reporter.js";
import type { Playhead } from "./startup_policy.js";

/** The audio may outlast the video by a few frames. */
const END_TOLERANCE_SECONDS = 0.1;

export interface PlaybackOptions {
  /** The element that will play. Its position gives each segment a deadline. */
  video: HTMLMediaElement;
  /** Required if the link is for all titles. */
  title?: string;
  /** Resumes this stream at its stored position. */
  streamId?: string | null;
  /** If that stream is revoked, starts a new one at its position. */
  replacesRevokedStream?: boolean;
  /** If that stream's exact position is only in a group that is down, resumes up to about 30 s earlier. */
  allowsStalePosition?: boolean;
  /** Replaces the stored position. */
  startSeconds?: number;
  /** The base URLs of other gateways, for a start while the signed URL's own is down. */
  gateways?: string[];
  /** `gateway` keeps the playback off the nodes. The default is `direct`, where the cluster can do that. */
  delivery?: "direct" | "gateway";
  /** If false, the application calls `reportPosition` itself, also for `stopped`. */
  reportsPosition?: boolean;
  /** Called once if the cluster ends the playback, as after a revocation or a resume elsewhere. */
  onEnded?: (error: HttpError) => void;
}

/** A browser drops a keyframe before time 0, and its GOP. A later start of the period moves that keyframe to time 0. */
function delayPeriod(manifest: ArrayBuffer, seconds: number): ArrayBuffer {
  const text = new TextDecoder().decode(manifest).replace(/(<Period [^>]*start="PT)0S/, `$1${String(seconds)}S`);
  return new TextEncoder().encode(text).buffer;
}

/** Runs `operation` with a signal that any of `signals` aborts. ES2019 browsers lack `AbortSignal.any`. */
async function runUntilAbort<T>(signals: AbortSignal[], operation: (signal: AbortSignal) => Promise<T>): Promise<T> {
  if (signals.some((signal) => signal.aborted)) throw createAbortError();
  const controller = new AbortController();
  const abort = (): void => controller.abort();
  for (const signal of signals) signal.addEventListener("abort", abort);
  try {
    return await operation(controller.signal);
  } finally {
    for (const signal of signals) signal.removeEventListener("abort", abort);
  }
}

/** One admitted playback. Pass it to the adapter of a streaming library. */
export class Playback {
  readonly streamId: string;
  /** Where the library should start. */
  readonly positionSeconds: number;
  /** The directory of the playback's files. It stays the same when the loader moves to another gateway. */
  readonly url: string;
  readonly hlsUrl: string;
  readonly dashUrl: string;
  private readonly lifetime = new AbortController();
  private readonly files: FileLoader;
  private readonly preRolls = new PreRollLoader();
  private readonly tracker: PlayheadTracker;
  /** Aborted only by `close`. After another end, a library's requests get the gateway's reason. */
  private readonly closure = new AbortController();
  private reportSequence = 0;
  private isPageHidden = false;

  /** Use `openPlayback`. */
  constructor(
    private readonly gateways: GatewayClient,
    readonly info: PlaybackInfo,
    private readonly options: PlaybackOptions,
  ) {
    this.streamId = info.stream_id;
    // The stored position is the video's end if a shorter version has replaced the title.
    const isAtEnd = info.position_s > info.duration_s - END_TOLERANCE_SECONDS;
    this.positionSeconds = options.startSeconds ?? (isAtEnd ? 0 : info.position_s);
    this.url = gateways.getPlaybackUrl();
    this.hlsUrl = `${this.url}master.m3u8`;
    this.dashUrl = `${this.url}manifest.mpd`;
    const preRolls = info.long_gops.length > 0 ? this.preRolls : null;
    this.files = new FileLoader(gateways, () => this.getPlayhead(), preRolls, this.signal);
    addListener(options.video, ["seeking"], this.signal, () => this.preRolls.handleSeek(options.video.currentTime));
    addListener(options.video, ["emptied"], this.signal, () => this.preRolls.reset());
    this.tracker = new PlayheadTracker(options.video, this.positionSeconds, this.signal);
    addListener(options.video, ["seeking", "ratechange"], this.signal, () => this.files.reviseDeadlines());
    if (typeof window !== "undefined") {
      // The application's own listeners run later, so that their reports are broadcast too.
      const handleEvent = ({ type }: Event): void => this.handlePageTransition(type);
      addListener(window, ["pagehide", "pageshow"], this.signal, handleEvent, { capture: true });
    }
    if (options.reportsPosition === false) return;
    const sendReport = this.sendReport.bind(this);
    const findUnitEnd = this.files.findUnitEnd.bind(this.files);
    reportPositions(
      options.video,
      this.tracker,
      findUnitEnd,
      sendReport,
      this.handleReportFailure.bind(this),
      this.signal,
    );
  }

  /** Aborted when the playback is closed or has been ended. */
  get signal(): AbortSignal {
    return this.lifetime.signal;
  }

  /** True after `close`. */
  get isClosed(): boolean {
    return this.closure.signal.aborted;
  }

  /** Grows while a start or seek inside a long GOP loads the earlier segments of that GOP, and the element must wait. */
  get preRollSegmentCount(): number {
    return this.preRolls.loadedSegmentCount;
  }

  /** Returns whether `url` names a file of this playback, which a licence server's URL does not, for example. */
  hasFile(url: string): boolean {
    return url.startsWith(this.url);
  }

  /**
   * Requires `hasFile(url)`. It repeats failed requests itself, and rejects with an HttpError if a gateway's error is
   * final, or after 30 s without a byte. After `close`, it rejects as if aborted: a request would admit the
   * stream again.
   */
  async loadFile(
    url: string,
    signal: AbortSignal,
    onProgress: ProgressListener = () => undefined,
  ): Promise<ArrayBuffer> {
    const path = url.slice(this.url.length).replace(/[?#].*/, "");
    const data = await runUntilAbort([signal, this.closure.signal], (either) =>
      this.files.loadFile(path, either, onProgress),
    );
    return path === "manifest.mpd" && this.info.hidden_start_s > 0 ? delayPeriod(data, this.info.hidden_start_s) : data;
  }

  /** Rejects with the reason why no gateway serves the playback now, which the streaming libraries do not expose. */
  async checkAccess(signal: AbortSignal): Promise<void> {
    await this.gateways.fetchFile("master.m3u8", { signal, isSingleRound: true });
  }

  /**
   * Resolves when a gateway has stored the report, and rejects if none has. The later of two calls wins.
   * After `pagehide`, it sends the report to several gateways at once, and `signal` does not abort it.
   */
  async reportPosition(seconds: number, state: PlayerState, signal = new AbortController().signal): Promise<void> {
    const body = this.formatReport({ seconds, state });
    if (this.isPageHidden) return this.gateways.broadcastBody("position", body);
    await this.gateways.fetchFile("position", { signal, createBody: () => body, isSingleRound: true });
  }

  /** Stores the position and ends the reservation. Call it before you destroy the library's player. */
  async close(): Promise<void> {
    if (this.signal.aborted) return;
    this.closure.abort();
    this.lifetime.abort();
    if (this.options.reportsPosition !== false) await this.reportStop();
  }

  private handlePageTransition(type: string): void {
    this.isPageHidden = type === "pagehide";
    if (this.isPageHidden && this.options.reportsPosition !== false) void this.reportStop();
  }

  private reportStop(): Promise<void> {
    // Without that report, the reservation ends by itself.
    const report: PositionReport = { seconds: this.tracker.getReport().seconds, state: "stopped" };
    if (this.isPageHidden) return this.reportPosition(report.seconds, report.state).catch(() => undefined);
    return this.sendReport(() => report, new AbortController().signal).catch(() => undefined);
  }

  private formatReport({ seconds, state }: PositionReport): string {
    return JSON.stringify({ position_s: seconds, state, sequence: ++this.reportSequence });
  }

  private async sendReport(getReport: () => PositionReport, signal: AbortSignal): Promise<void> {
    await this.gateways.fetchFile("position", { signal, createBody: () => this.formatReport(getReport()) });
  }

  private handleReportFailure(error: unknown): boolean {
    if (![401, 403, 404].includes(getErrorStatus(error))) return true;
    this.lifetime.abort();
    this.options.onEnded?.(error as HttpError);
    return false;
  }

  private getPlayhead(): Playhead {
    const { currentTime, playbackRate, readyState, seeking, HAVE_CURRENT_DATA } = this.options.video;
    const isWaiting = seeking || readyState < HAVE_CURRENT_DATA;
    const isUnset = isWaiting && !seeking && currentTime === 0;
    return { seconds: isUnset ? this.tracker.getReport().seconds : currentTime, rate: playbackRate, isWaiting };
  }
}

/** Admits a playback of `signedUrl`, which is any URL of a link. Rejects with an HttpError if a gateway refuses it. */
export async function openPlayback(signedUrl: string, options: PlaybackOptions): Promise<Playback> {
  const gateways = new GatewayClient(signedUrl, options.gateways ?? []);
  const info = await gateways.openPlayback({
    title: options.title,
    stream_id: options.streamId ?? undefined,
    replaces_revoked_stream: options.replacesRevokedStream,
    allow_stale_position: options.allowsStalePosition,
    delivery: options.delivery ?? "direct",
  });
  return new Playback(gateways, info, options);
}
