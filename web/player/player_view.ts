import { type Playback, reportPosition, startPlayback } from "./api.js";
import { getElement } from "./dom.js";
import { describeFailure, describeWindow, isTransient, waitBeforeRetry } from "./failures.js";
import type { WatchHistory } from "./history.js";
import { MessageBox } from "./message_box.js";
import { PlaybackSession } from "./playback_session.js";

const SLOW_START_MS = 2000;

/** Starts the title that the viewer has selected last. The current title plays on until that one is admitted. */
export class PlayerView {
  private readonly messageBox = new MessageBox();
  private session: PlaybackSession | null = null;
  private selectedTitle: string | null = null;
  private slowStartTimer?: number;
  /** Each title has at most one request in flight, because a second resume of a stream would supersede the first. */
  private readonly startingTitles = new Set<string>();

  constructor(private readonly history: WatchHistory) {}

  selectTitle(title: string): void {
    this.clearSelection();
    if (title === this.session?.title) {
      this.focusVideo()
        .play()
        .catch(() => undefined);
      return;
    }
    this.selectedTitle = title;
    this.slowStartTimer = setTimeout(() => {
      this.messageBox.showMessage(`“${title}” is starting. The service is slow to answer.`, {
        Cancel: () => this.clearSelection(),
      });
    }, SLOW_START_MS);
    if (this.startingTitles.has(title)) return;
    this.startingTitles.add(title);
    void this.startTitle(title).finally(() => this.startingTitles.delete(title));
  }

  private clearSelection(): void {
    this.selectedTitle = null;
    clearTimeout(this.slowStartTimer);
    this.messageBox.hideMessage();
  }

  private async startTitle(title: string): Promise<void> {
    while (title === this.selectedTitle) {
      try {
        const entry = this.history.getEntry(title);
        const playback = await startPlayback(title, entry && !entry.hasEnded ? entry.streamId : undefined);
        if (title === this.selectedTitle) this.openSession(title, playback);
        else reportPosition(playback, playback.positionSeconds, "stopped").catch(() => undefined);
      } catch (error) {
        if (title !== this.selectedTitle) return;
        clearTimeout(this.slowStartTimer);
        this.showFailure(`“${title}” cannot start.`, title, error);
        if (isTransient(error)) await waitBeforeRetry(error);
        else this.selectedTitle = null;
      }
    }
  }

  private showFailure(summary: string, title: string, error: unknown): void {
    const actions: Record<string, () => void> = {};
    if (!isTransient(error) && describeWindow(error) === null) actions["Try again"] = () => this.selectTitle(title);
    // The current title's reservation may be what the selected one lacks.
    if (isTransient(error) && this.session) actions["Stop the current title"] = () => this.closeSession();
    actions[isTransient(error) ? "Cancel" : "Close"] = () => this.clearSelection();
    this.messageBox.showMessage(`${summary} ${describeFailure(error)}`, actions);
  }

  private openSession(title: string, playback: Playback): void {
    this.clearSelection();
    this.closeSession();
    this.session = new PlaybackSession(title, playback, this.history, (error) => {
      this.closeSession();
      this.showFailure(`“${title}” has stopped.`, title, error);
    });
    getElement("playing-title", HTMLElement).textContent = title;
    getElement("player", HTMLElement).hidden = false;
    this.focusVideo();
  }

  private closeSession(): void {
    this.session?.close();
    this.session = null;
    if (document.fullscreenElement) void document.exitFullscreen();
    getElement("player", HTMLElement).hidden = true;
  }

  private focusVideo(): HTMLVideoElement {
    const video = getElement("video", HTMLVideoElement);
    window.scrollTo(0, 0);
    video.focus();
    return video;
  }
}
