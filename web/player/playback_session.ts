import { checkPlayback, hasStatus, type Playback, type PlayerState, reportPosition, startPlayback } from "./api.js";
import { attachDash } from "./dash_engine.js";
import { getElement } from "./dom.js";
import type { MenuSource } from "./engine.js";
import {
  DamagedMediaError,
  describeFailure,
  isTransient,
  SupersededError,
  UnderrunError,
  UnsupportedMediaError,
  waitBeforeRetry,
} from "./failures.js";
import type { WatchHistory } from "./history.js";
import { attachHls } from "./hls_engine.js";
import { applySubtitles, type Choices, MENU_IDS, type MenuId, renderMenu, resolveSubtitles } from "./menus.js";
import { MessageBox } from "./message_box.js";
import { SeekBar } from "./seek_bar.js";

const REPORT_INTERVAL_SECONDS = 1;
/** A browser opens six connections to a gateway, and reports that wait for the nodes must leave some for the media. */
const MAX_PENDING_PERIODIC_REPORTS = 2;
const MAX_SEGMENT_SECONDS = 12;
/** At one position. A single failure can be the loss of a hardware decoder. */
const MAX_DECODE_FAILURE_COUNT = 3;
const END_MARGIN_SECONDS = 0.5;
const SEEK_SECONDS_BY_KEY: Partial<Record<string, number>> = { ArrowLeft: -5, ArrowRight: 5 };
/** After this long without media, the engine is restarted. The timeout doubles, so that a slow download can finish. */
const MIN_UNDERRUN_TIMEOUT_SECONDS = 8;
const MAX_UNDERRUN_TIMEOUT_SECONDS = 32;

/** Plays one title: applies the viewer's choices, reports the position, and restarts the engine after any failure. */
export class PlaybackSession {
  private readonly video = getElement("video", HTMLVideoElement);
  private readonly format = getElement("format", HTMLSelectElement);
  private readonly messageBox = new MessageBox();
  private readonly lifetime = new AbortController();
  private readonly seekBar = new SeekBar(this.lifetime.signal);
  private readonly id = Math.random();
  private readonly choices: Choices;
  private engineLifetime = new AbortController();
  /** Null until the engine has loaded a frame. Only then is the video element's state the viewer's. */
  private getMenus: MenuSource | null = null;
  private renderedMenus: ReturnType<MenuSource> = {};
  private positionSeconds: number;
  /** The sum of the relative seeks that wait for the engine's first frame. */
  private pendingSeekSeconds = 0;
  /** The element's time when the engine was attached. */
  private attachSeconds = 0;
  private storedSeconds: number;
  private isPaused = false;
  private reportedState: PlayerState = "seeking";
  private reportedSeconds = 0;
  private reportCount = 0;
  private pendingReportCount = 0;
  private acknowledgedReportNumber = 0;
  private hasLastReportFailed = false;
  /** The buffer may hold media of earlier choices up to this position. */
  private outdatedUntilSeconds = 0;
  private underrunSeconds = 0;
  private preRollSegmentCount = 0;
  private underrunTimeoutSeconds = MIN_UNDERRUN_TIMEOUT_SECONDS;
  private isRecovering = false;
  /** Whether the present recovery must end with a restart. After a mere underrun, the loader may continue by itself. */
  private needsRestart = false;
  /** A request has got status 500 since the last seek or start of the engine. */
  private hasDamagedSegment = false;
  private decodeFailures = { count: 0, positionSeconds: 0 };

  /** `onFailure` gets an error that no retry can fix. */
  constructor(
    readonly title: string,
    private playback: Playback,
    private readonly history: WatchHistory,
    private readonly onFailure: (error: unknown) => void,
  ) {
    this.choices = history.getEntry(title)?.choices ?? {};
    this.positionSeconds = history.getResumePosition(title, playback);
    this.storedSeconds = playback.positionSeconds;
    this.writeEntry(false);
    const { signal } = this.lifetime;
    const addListener = (target: EventTarget, types: string[], listener: () => void): void => {
      for (const type of types) target.addEventListener(type, listener, { signal });
    };
    addListener(this.video, ["playing", "pause", "seeked", "ended"], () => this.reportState());
    addListener(this.video, ["seeking"], () => {
      this.hasDamagedSegment = false;
      this.adoptEarlySeek();
    });
    addListener(this.video, ["waiting"], () => {
      if (this.getState() !== this.reportedState) this.reportState();
    });
    addListener(this.video, ["play", "seeked"], () => {
      if (!this.video.paused && this.video.currentTime < this.outdatedUntilSeconds) this.restartEngine();
    });
    addListener(this.video, ["canplay"], () => {
      this.underrunSeconds = 0;
      this.underrunTimeoutSeconds = MIN_UNDERRUN_TIMEOUT_SECONDS;
      if (!this.isRecovering) this.messageBox.hideMessage();
    });
    addListener(this.video, ["canplay", "timeupdate", "resize"], () => this.renderMenus());
    addListener(this.video.textTracks, ["change"], () => {
      // The engine handles the event first.
      setTimeout(() => {
        if (!signal.aborted) this.adoptBrowserSubtitles();
      });
    });
    addListener(this.video, ["error"], () => {
      this.countDecodeFailure();
      void this.recoverFrom(this.video.error);
    });
    this.video.addEventListener("keydown", (event) => this.deferSeek(event), { signal, capture: true });
    // A double tap before the first frame would seek relative to time 0.
    const cancelEarlyTap = (event: Event): void => {
      if (this.getMenus === null) event.preventDefault();
    };
    this.video.addEventListener("touchend", cancelEarlyTap, { signal, capture: true });
    addListener(this.format, ["change"], () => this.restartEngine());
    addListener(window, ["pagehide"], () => this.reportState("stopped"));
    for (const id of MENU_IDS) {
      const select = getElement(id, HTMLSelectElement);
      addListener(select, ["change"], () => this.chooseItem(id, select.selectedIndex));
      renderMenu(id, undefined);
    }
    for (const id of [...MENU_IDS, "format", "chapter"]) {
      getElement(id, HTMLSelectElement).addEventListener("keydown", (event) => this.seekFromMenu(event), { signal });
    }
    const timer = setInterval(() => this.handleTick(), 1000 * REPORT_INTERVAL_SECONDS);
    signal.addEventListener("abort", () => clearInterval(timer));
    addListener(this.video, ["timeupdate"], () => this.reportFastProgress());
    this.restartEngine();
  }

  /** Ends the reservation. */
  close(): void {
    this.reportState("stopped");
    this.lifetime.abort();
    this.engineLifetime.abort();
    void this.playback.close();
    this.messageBox.hideMessage();
  }

  private readVideoState(): void {
    if (this.getMenus === null || this.video.readyState === HTMLMediaElement.HAVE_NOTHING) return;
    this.positionSeconds = this.video.currentTime;
    if (this.video.error === null) this.isPaused = this.video.paused; // An error also pauses the element.
  }

  private restartEngine(): void {
    this.readVideoState();
    this.video.defaultPlaybackRate = this.video.playbackRate;
    this.engineLifetime.abort();
    this.engineLifetime = new AbortController();
    this.getMenus = null;
    this.hasDamagedSegment = false;
    this.outdatedUntilSeconds = this.underrunSeconds = 0;
    this.video.autoplay = !this.isPaused;
    const { signal } = this.engineLifetime;
    // A shorter version may have replaced the title. For a position at or after the end, hls.js starts at 0.
    const startSeconds = Math.min(
      this.positionSeconds,
      Math.max(0, this.playback.info.duration_s - END_MARGIN_SECONDS),
    );
    const getMenus = (this.format.value === "dash" ? attachDash : attachHls)({
      video: this.video,
      playback: this.playback,
      startSeconds,
      choices: this.choices,
      signal,
      onProgress: () => (this.underrunSeconds = 0),
      onErrorStatus: (status) => (this.hasDamagedSegment ||= status === 500),
      onError: (error) => void this.recoverFrom(error),
    });
    this.attachSeconds = this.video.currentTime;
    const handleFirstFrame = (): void => {
      this.getMenus = getMenus;
      void this.seekBar.loadPreviews(this.playback);
      if (this.pendingSeekSeconds !== 0) this.video.currentTime += this.pendingSeekSeconds;
      this.pendingSeekSeconds = 0;
    };
    this.video.addEventListener("loadeddata", handleFirstFrame, { signal });
  }

  /** Before the first frame, the browser's controls would seek relative to time 0 instead of the viewer's position. */
  private deferSeek(event: KeyboardEvent): void {
    const seconds = SEEK_SECONDS_BY_KEY[event.key];
    if (this.getMenus !== null || seconds === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    event.stopPropagation();
    this.pendingSeekSeconds += seconds;
  }

  /** A menu keeps the focus after a choice. Up and Down choose in it, and Left and Right still seek. */
  private seekFromMenu(event: KeyboardEvent): void {
    const seconds = SEEK_SECONDS_BY_KEY[event.key];
    if (seconds === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    if (this.getMenus === null) this.pendingSeekSeconds += seconds;
    else this.video.currentTime += seconds;
  }

  /** The seek bar works before the engine's first frame, which an outage can delay until the viewer has left. */
  private adoptEarlySeek(): void {
    if (this.getMenus !== null) return;
    const { currentTime, seeking } = this.video;
    // The engine itself may seek to the start of a segment.
    const isNear = Math.abs(currentTime - this.positionSeconds) <= MAX_SEGMENT_SECONDS;
    if (isNear || (currentTime === this.attachSeconds && !seeking)) return;
    this.positionSeconds = currentTime;
    this.pendingSeekSeconds = 0;
    this.reportState();
    this.restartEngine(); // It would return to its start position.
  }

  private handleTick(): void {
    this.adoptEarlySeek();
    this.readVideoState();
    // A pause before the engine's first frame, or a refused autoplay, has had no event that reports it.
    const hasNewState = this.getState() !== this.reportedState;
    const needsReport = !this.isPaused || this.hasLastReportFailed;
    if (hasNewState || (needsReport && this.pendingReportCount < MAX_PENDING_PERIODIC_REPORTS)) this.reportState();
    if (this.lifetime.signal.aborted || this.isPaused) return;
    if (this.playback.preRollSegmentCount !== this.preRollSegmentCount) this.underrunSeconds = 0;
    this.preRollSegmentCount = this.playback.preRollSegmentCount;
    if (this.video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA || this.isRecovering) return;
    this.underrunSeconds += REPORT_INTERVAL_SECONDS;
    if (this.underrunSeconds < this.underrunTimeoutSeconds) return;
    this.underrunTimeoutSeconds = Math.min(2 * this.underrunTimeoutSeconds, MAX_UNDERRUN_TIMEOUT_SECONDS);
    void this.recoverFrom(new UnderrunError(`no media for ${String(this.underrunSeconds)} s`));
  }

  /** At a higher speed, several units can pass between two ticks. */
  private reportFastProgress(): void {
    const { currentTime, playbackRate } = this.video;
    const isDue = playbackRate > 1 && currentTime - this.reportedSeconds > REPORT_INTERVAL_SECONDS;
    if (isDue && this.getState() === "playing" && this.pendingReportCount < MAX_PENDING_PERIODIC_REPORTS)
      this.reportState();
  }

  /** With Media Source Extensions, the element does not download, so its errors are not those of the network. */
  private countDecodeFailure(): void {
    if (!this.video.currentSrc.startsWith("blob:")) return;
    this.readVideoState();
    const { count, positionSeconds } = this.decodeFailures;
    const isRepeated = Math.abs(this.positionSeconds - positionSeconds) <= MAX_SEGMENT_SECONDS;
    this.decodeFailures = { count: isRepeated ? count + 1 : 1, positionSeconds: this.positionSeconds };
  }

  /** The video keeps its buffer and its last frame until the gateway serves the playback again. */
  private async recoverFrom(error: unknown): Promise<void> {
    this.needsRestart = this.isRecovering || !(error instanceof UnderrunError);
    if (this.isRecovering) return;
    this.isRecovering = true;
    const { signal } = this.lifetime;
    if (this.hasDamagedSegment) error = new DamagedMediaError();
    if (this.decodeFailures.count >= MAX_DECODE_FAILURE_COUNT) error = new UnsupportedMediaError();
    while (isTransient(error) && !signal.aborted) {
      this.messageBox.showMessage(`“${this.title}” is interrupted. ${describeFailure(error)}`);
      await waitBeforeRetry(error);
      try {
        signal.throwIfAborted();
        await this.restorePlayback();
        this.isRecovering = false;
        // The request has renewed the reservation, also if the session was closed in the meantime.
        if (signal.aborted) return this.sendReport("stopped");
        const hasContinued = !this.needsRestart && this.video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
        return hasContinued ? this.messageBox.hideMessage() : this.restartEngine();
      } catch (retryError) {
        error = retryError;
      }
    }
    if (!signal.aborted) this.onFailure(error);
  }

  private async restorePlayback(): Promise<void> {
    try {
      await checkPlayback(this.playback);
    } catch (error) {
      // The playback's URL has expired, or its title was replaced or deleted.
      if (!hasStatus(error, 401, 404)) throw error;
      if (this.isSuperseded()) throw new SupersededError();
      const previous = this.playback;
      this.playback = await startPlayback(this.title, previous.streamId);
      void previous.close();
      this.needsRestart = true;
      if (this.playback.streamId === previous.streamId) return;
      // The element's position belongs to the previous stream, whose film may have been another one.
      this.readVideoState();
      this.getMenus = null;
      this.positionSeconds = this.storedSeconds = this.playback.positionSeconds;
      this.pendingSeekSeconds = 0;
    }
  }

  private chooseItem(id: MenuId, index: number): void {
    const menu = (this.getMenus?.() ?? this.renderedMenus)[id];
    if (menu === undefined) return;
    this.choices[id] = menu.items[index].key;
    this.saveEntry();
    if (this.getMenus === null) return this.restartEngine(); // A starting engine may have read the choices already.
    // Inside a long GOP, a switch would freeze the picture later, while the browser decodes the pre-roll.
    if (id === "quality" && this.playback.info.long_gops.length > 0) return this.restartEngine();
    menu.selectItem(index);
    if (id !== "quality") applySubtitles(this.getMenus(), this.choices);
    const { buffered } = this.video;
    if (id !== "subtitles" && buffered.length > 0) {
      this.outdatedUntilSeconds = buffered.end(buffered.length - 1) + MAX_SEGMENT_SECONDS;
    }
  }

  /** The viewer can also choose subtitles in the element's own menu. */
  private adoptBrowserSubtitles(): void {
    this.renderMenus();
    const menu = this.renderedMenus.subtitles;
    if (this.getMenus === null || menu === undefined) return;
    const expectedKey = resolveSubtitles(this.renderedMenus, this.choices);
    // Embedded captions are listed only once they have occurred.
    const isListed = menu.items.some(({ key }) => key === expectedKey);
    const { key, isForced } = menu.items[menu.selectedIndex];
    if (key === expectedKey || (!isListed && menu.selectedIndex === 0)) return;
    if (isForced && !this.choices.subtitles) return; // dash.js selects these by itself.
    this.choices.subtitles = key;
    this.saveEntry();
  }

  private renderMenus(): void {
    if (this.getMenus === null) return;
    this.renderedMenus = this.getMenus();
    for (const id of MENU_IDS) renderMenu(id, this.renderedMenus[id]);
  }

  /** The cluster does not fence this session if the other tab has started a new stream, as it does after the end. */
  private isSuperseded(): boolean {
    return (this.history.getEntry(this.title)?.sessionId ?? this.id) !== this.id;
  }

  private saveEntry(): void {
    if (!this.isSuperseded()) this.writeEntry(this.video.ended);
  }

  private writeEntry(hasEnded: boolean): void {
    const { id: sessionId, positionSeconds, storedSeconds, choices } = this;
    const { streamId } = this.playback;
    const titleVersion = this.playback.info.title_version;
    const entry = { sessionId, streamId, titleVersion, positionSeconds, storedSeconds, hasEnded, choices };
    this.history.setEntry(this.title, entry);
  }

  /** The cluster has refused a report for good, so nothing that the viewer did since the last stored one counts. */
  private handleFencing(error: unknown): void {
    this.onFailure(error);
    this.positionSeconds = this.storedSeconds;
    if (!this.isSuperseded()) this.writeEntry(false);
  }

  private getState(): PlayerState {
    if (this.video.ended) return "stopped";
    if (this.isPaused) return "paused";
    if (this.getMenus !== null && !this.video.seeking && this.video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA)
      return "playing";
    return this.getMenus === null || this.video.seeking ? "seeking" : "stalled";
  }

  private reportState(state?: PlayerState): void {
    this.readVideoState();
    if (state === undefined && this.isSuperseded()) return this.onFailure(new SupersededError());
    this.saveEntry();
    this.sendReport(state ?? this.getState());
  }

  private sendReport(state: PlayerState): void {
    this.reportedState = state;
    this.reportedSeconds = this.positionSeconds;
    this.hasLastReportFailed = false;
    const reportNumber = ++this.reportCount;
    const { playback, positionSeconds } = this;
    const handleAcknowledgement = (): void => {
      if (reportNumber < this.acknowledgedReportNumber) return;
      this.acknowledgedReportNumber = reportNumber;
      const isRewind = positionSeconds < this.storedSeconds;
      this.storedSeconds = positionSeconds;
      if (isRewind && !this.lifetime.signal.aborted) this.saveEntry();
    };
    ++this.pendingReportCount;
    const report = reportPosition(playback, positionSeconds, state).finally(() => --this.pendingReportCount);
    report.then(handleAcknowledgement, (error: unknown) => {
      // A paused player sends no later report that would replace this one.
      if (reportNumber === this.reportCount) this.hasLastReportFailed = isTransient(error);
      // The page's own resume ends its previous playback too. A recovery finds any other cause itself.
      if (this.isRecovering || playback !== this.playback) return;
      if (hasStatus(error, 403) && !this.lifetime.signal.aborted) this.handleFencing(error);
    });
  }
}
