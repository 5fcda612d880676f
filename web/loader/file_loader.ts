import { Deadline } from "./deadline.js";
import type { GatewayClient } from "./gateway_client.js";
import { createAbortError } from "./http_error.js";
import type { PreRollLoader } from "./long_gops.js";
import { NodeHealth } from "./node_health.js";
import { findSegment, getSegment, type Segment, type SegmentMap } from "./segment_map.js";
import {
  canSurviveFailover,
  decideUrgency,
  MAX_WITHHOLDING_MS,
  measureLeadMs,
  type Playhead,
  reviseLead,
} from "./startup_policy.js";
import { TrackClient } from "./track_client.js";
import { joinChunks, type Progress } from "./transfer.js";

/** `totalBytes` is an estimate, and equals `loadedBytes` only in the last event. */
export interface FileProgress extends Progress {
  totalBytes: number;
}

export type ProgressListener = (progress: FileProgress) => void;

/** The download of a segment, which may begin before a library asks for it. */
class SegmentDownload {
  readonly controller = new AbortController();
  readonly result: Promise<ArrayBuffer>;
  progress: Progress = { loadedBytes: 0, latencyMs: 0, transferMs: 0 };
  onProgress: () => void = () => undefined;
  onFailover: () => void = () => undefined;
  private readonly deadline: Deadline;
  private fetchController = new AbortController();

  constructor(
    readonly track: TrackClient,
    readonly segment: Segment,
    deadlineMs: number | null,
  ) {
    this.deadline = new Deadline(deadlineMs);
    this.controller.signal.addEventListener("abort", () => this.fetchController.abort());
    this.result = this.fetchSegment();
  }

  /** An earlier deadline advances the failover. The download starts again only if the node must learn of it too. */
  reviseDeadline(playhead: Playhead): void {
    if (this.segment.endSeconds <= playhead.seconds) return;
    const nowMs = performance.now();
    const needsRestart = reviseLead(this.segment, playhead, (this.deadline.timeMs ?? 0) - nowMs) !== null;
    if (needsRestart) this.fetchController.abort();
    this.deadline.advanceTo(nowMs + measureLeadMs(this.segment, playhead));
  }

  private async fetchSegment(): Promise<ArrayBuffer> {
    const onProgress = (progress: Progress): void => {
      this.progress = progress;
      this.onProgress();
    };
    const listeners = { onProgress, onFailover: () => this.onFailover() };
    for (;;) {
      const { signal } = (this.fetchController = new AbortController());
      try {
        return await this.track.fetchSegment(this.segment, { deadline: this.deadline, signal, ...listeners });
      } catch (error) {
        if (!signal.aborted || this.controller.signal.aborted) throw error;
      }
    }
  }

  /** Returns the result, unless `signal` aborts the download first. */
  awaitResult(signal: AbortSignal): Promise<ArrayBuffer> {
    const abort = (): void => this.controller.abort();
    signal.addEventListener("abort", abort);
    if (signal.aborted) abort();
    return this.result.finally(() => signal.removeEventListener("abort", abort));
  }
}

/** Loads the files of one playback for a streaming library. */
export class FileLoader {
  private readonly health = new NodeHealth();
  private readonly tracks = new Map<string, Promise<TrackClient>>();
  private readonly downloads = new Set<SegmentDownload>();
  private readonly prefetches = new Map<SegmentMap["kind"], SegmentDownload>();
  private readonly requestedEndSeconds = new Map<SegmentMap["kind"], number>();
  private videoTrack: TrackClient | null = null;

  /** `preRolls` is null for a title without long GOPs. `signal` ends the requests that no library has made. */
  constructor(
    private readonly gateways: GatewayClient,
    private readonly getPlayhead: () => Playhead,
    private readonly preRolls: PreRollLoader | null,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener("abort", () => this.prefetches.forEach((prefetch) => prefetch.controller.abort()));
  }

  /** `path` is relative to the playback's directory. */
  async loadFile(path: string, signal: AbortSignal, onProgress: ProgressListener): Promise<ArrayBuffer> {
    const directory = path.slice(0, path.lastIndexOf("/") + 1);
    const fileName = path.slice(directory.length);
    // A library requests a segment right after an init segment, so the map then costs no round trip.
    if (fileName === "init.mp4") void this.openTrack(directory);
    if (fileName.endsWith(".m4s")) {
      const track = await this.openTrack(directory);
      if (signal.aborted) throw createAbortError();
      const segment = findSegment(track.map, fileName);
      if (segment !== null) return this.loadSegment(track, segment, signal, onProgress);
    }
    const { chunks, loadedBytes, latencyMs, transferMs } = await this.gateways.fetchFile(path, { signal });
    onProgress({ loadedBytes, latencyMs, transferMs, totalBytes: loadedBytes });
    return joinChunks(chunks);
  }

  /** Returns null unless the video segment at `seconds` is one unit, whose times the map then has. */
  findUnitEnd(seconds: number): number | null {
    const map = this.videoTrack?.map;
    const segment = map && getSegment(map, map.segment_times.findIndex((time) => time > seconds * map.timescale) - 1);
    return segment?.units.length === 1 ? segment.endSeconds : null;
  }

  /** Call it after a seek or a change of speed. */
  reviseDeadlines(): void {
    for (const download of [...this.downloads, ...this.prefetches.values()])
      download.reviseDeadline(this.getPlayhead());
  }

  private openTrack(directory: string): Promise<TrackClient> {
    let track = this.tracks.get(directory);
    if (track === undefined) {
      track = TrackClient.open(this.gateways, this.health, directory, this.signal);
      this.tracks.set(directory, track);
      track.catch(() => this.tracks.delete(directory));
    }
    return track;
  }

  private async loadSegment(
    track: TrackClient,
    segment: Segment,
    signal: AbortSignal,
    onProgress: ProgressListener,
  ): Promise<ArrayBuffer> {
    const { kind } = track.map;
    if (kind === "video") this.videoTrack = track;
    const urgency = decideUrgency(segment, this.getPlayhead(), this.requestedEndSeconds.get(kind) ?? null);
    this.requestedEndSeconds.set(kind, segment.endSeconds);
    const deadlineMs = urgency.leadMs === null ? null : performance.now() + urgency.leadMs;
    const download = this.takePrefetch(track, segment) ?? new SegmentDownload(track, segment, deadlineMs);
    download.onProgress = () => {
      const { progress } = download;
      onProgress({ ...progress, totalBytes: Math.max(segment.expectedLength, progress.loadedBytes + 1) });
    };
    let data = await this.awaitDownload(download, signal);
    const totalBytes = data.byteLength;
    if (kind === "video" && this.preRolls !== null) {
      const fetchSegment = (earlier: Segment): Promise<ArrayBuffer> =>
        this.awaitDownload(new SegmentDownload(track, earlier, deadlineMs ?? performance.now()), signal);
      data = await this.preRolls.addPreRoll(track.map, segment, data, fetchSegment);
    }
    onProgress({ ...download.progress, totalBytes });
    if (urgency.playableMs !== undefined) {
      const delayMs = track.earliestStartMs - performance.now();
      if (delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
      await this.withholdFirstSegment(download, urgency.playableMs, signal);
    }
    if (signal.aborted) throw createAbortError();
    return data;
  }

  private awaitDownload(download: SegmentDownload, signal: AbortSignal): Promise<ArrayBuffer> {
    this.downloads.add(download);
    return download.awaitResult(signal).finally(() => this.downloads.delete(download));
  }

  /** Ends the prefetch of another segment of the same kind. */
  private takePrefetch(track: TrackClient, segment: Segment): SegmentDownload | undefined {
    const prefetch = this.prefetches.get(track.map.kind);
    this.prefetches.delete(track.map.kind);
    const isMatch = prefetch?.track === track && prefetch.segment.index === segment.index;
    if (isMatch && !prefetch.controller.signal.aborted) return prefetch;
    prefetch?.controller.abort();
    return undefined;
  }

  /** A library starts to play with one segment. So this loads the second until it would survive a failover. */
  private async withholdFirstSegment(first: SegmentDownload, playableMs: number, signal: AbortSignal): Promise<void> {
    const second = getSegment(first.track.map, first.segment.index + 1);
    if (second === null || signal.aborted) return;
    const predictMs = (loadedBytes: number): number =>
      (second.expectedLength - loadedBytes) / this.gateways.downlink.getBytesPerMs() +
      (loadedBytes === 0 ? first.progress.latencyMs : 0);
    // If the downlink is too slow for this rendition, the library must be free to choose another.
    const isSustainable = predictMs(0) - first.progress.latencyMs < 1000 * (second.endSeconds - second.startSeconds);
    if (!isSustainable || canSurviveFailover(predictMs(0), playableMs)) return;
    const prefetch = new SegmentDownload(first.track, second, performance.now() + playableMs);
    this.prefetches.set(first.track.map.kind, prefetch);
    await new Promise<void>((resolve) => {
      const abortPrefetch = (): void => prefetch.controller.abort();
      const release = (): void => {
        clearTimeout(timer);
        signal.removeEventListener("abort", abortPrefetch);
        resolve();
      };
      const timer = setTimeout(release, MAX_WITHHOLDING_MS);
      signal.addEventListener("abort", abortPrefetch);
      const releaseIfSafe = (isFailoverRunning: boolean): void => {
        if (canSurviveFailover(predictMs(prefetch.progress.loadedBytes), playableMs, isFailoverRunning)) release();
      };
      prefetch.onProgress = () => releaseIfSafe(false);
      prefetch.onFailover = () => releaseIfSafe(true);
      prefetch.result.then(release, () => (abortPrefetch(), release()));
    });
  }
}
