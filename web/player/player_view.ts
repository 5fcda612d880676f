import { ApiError, type Playback, type PlayerState, reportPosition, startPlayback } from "./api.js";
import { getElement, showError } from "./dom.js";
import { attachDash, attachHls, type Menu } from "./engine.js";
import type { WatchHistory } from "./history.js";

const REPORT_INTERVAL_MS = 1000;

function showMenu(id: string, menu?: Menu): void {
  const select = getElement(id, HTMLSelectElement);
  select.labels[0].hidden = menu === undefined || menu.labels.length < 2;
  if (menu === undefined) return;
  select.replaceChildren(...menu.labels.map((label) => new Option(label)));
  select.selectedIndex = menu.selectedIndex;
  select.onchange = () => {
    menu.selectItem(select.selectedIndex);
  };
}

function showMenus(menus: Partial<Record<string, Menu>>): void {
  for (const id of ["audio", "subtitles", "quality"]) showMenu(id, menus[id]);
}

/** Plays one title at a time, and reports its position to the gateway. */
export class PlayerView {
  private readonly video = getElement("video", HTMLVideoElement);
  private readonly format = getElement("format", HTMLSelectElement);
  private current: { title: string; playback: Playback; detachEngine: () => void } | null = null;
  private selectionCount = 0;

  constructor(private readonly history: WatchHistory) {
    const reportState = (): void => void this.sendReport(this.video.paused ? "paused" : "playing");
    for (const event of ["playing", "pause", "seeked"]) this.video.addEventListener(event, reportState);
    setInterval(() => {
      if (!this.video.paused) reportState();
    }, REPORT_INTERVAL_MS);
    this.video.addEventListener("ended", () => void this.sendReport("stopped"));
    window.addEventListener("pagehide", () => void this.sendReport("stopped"));
    this.format.addEventListener("change", () => {
      if (this.current) void this.playTitle(this.current.title);
    });
  }

  async playTitle(title: string): Promise<void> {
    const selection = ++this.selectionCount;
    await this.stopPlayback();
    const entry = this.history.getEntry(title);
    try {
      const playback = await startPlayback(title, entry && !entry.hasEnded ? entry.streamId : undefined);
      if (selection === this.selectionCount) this.attachPlayback(title, playback);
    } catch (error) {
      showError(error);
      if (!(error instanceof ApiError) || error.retryAfterSeconds === 0) return;
      setTimeout(() => {
        if (selection === this.selectionCount) void this.playTitle(title);
      }, error.retryAfterSeconds * 1000);
    }
  }

  private attachPlayback(title: string, playback: Playback): void {
    showError(null);
    showMenus({});
    getElement("playing-title", HTMLElement).textContent = title;
    getElement("player", HTMLElement).hidden = false;
    window.scrollTo(0, 0);
    this.video.autoplay = true;
    const detachEngine = (this.format.value === "dash" ? attachDash : attachHls)({
      video: this.video,
      playbackUrl: playback.url,
      startSeconds: playback.positionSeconds,
      onMenus: showMenus,
      onError: showError,
    });
    this.current = { title, playback, detachEngine };
  }

  private stopPlayback(): Promise<void> {
    const report = this.sendReport("stopped");
    this.current?.detachEngine();
    this.current = null;
    return report;
  }

  private async sendReport(state: PlayerState): Promise<void> {
    // Before the first frame, currentTime may still be 0 instead of the resumed position.
    if (this.current === null || this.video.played.length === 0) return;
    const { title, playback } = this.current;
    const { currentTime: positionSeconds, ended: hasEnded } = this.video;
    const saveEntry = (): void => {
      this.history.setEntry(title, { streamId: playback.streamId, positionSeconds, hasEnded });
    };
    saveEntry();
    // A failed report needs no retry, because the next one replaces it.
    const streamId = await reportPosition(playback, positionSeconds, state).catch(() => playback.streamId);
    if (streamId === playback.streamId) return;
    playback.streamId = streamId;
    saveEntry();
  }
}
