import type { Playback, Title } from "./api.js";
import type { Choices } from "./menus.js";

/** A unit and the reports that were stored without an acknowledgement before an outage. */
const STORED_POSITION_TOLERANCE_SECONDS = 12;
const KEY_PREFIX = "stripecast";

export interface HistoryEntry {
  /** The PlaybackSession that started last, in any tab. Only that one may change the entry. */
  sessionId?: number;
  streamId: string;
  titleVersion?: number;
  /** For the catalog's progress bars. A resume uses the position that the cluster has stored; see getResumePosition. */
  positionSeconds: number;
  /** The position of the last report that the gateway has acknowledged. */
  storedSeconds?: number;
  hasEnded: boolean;
  choices?: Choices;
}

/** The streams that an account has played in this browser, by title. */
export class WatchHistory {
  onChange?: (title: string) => void;
  /** Entries that the browser has not stored, because site storage is blocked or full. They last as long as the page. */
  private readonly unstoredEntries = new Map<string, HistoryEntry>();

  constructor(private readonly account: string) {
    // The event reports the changes of other tabs.
    window.addEventListener("storage", ({ key }) => {
      if (key?.startsWith(`["${KEY_PREFIX}",`)) this.onChange?.((JSON.parse(key) as string[])[2]);
    });
  }

  /** Omits an entry of a deleted title whose name `title` has taken. */
  getCurrentEntry(title: Title): HistoryEntry | null {
    const entry = this.getEntry(title.name);
    return (entry?.titleVersion ?? Infinity) < title.first_version ? null : entry;
  }

  getEntry(title: string): HistoryEntry | null {
    try {
      return (
        this.unstoredEntries.get(title) ??
        (JSON.parse(localStorage.getItem(this.getKey(title)) ?? "null") as HistoryEntry | null)
      );
    } catch {
      return null;
    }
  }

  /**
   * Returns the stored position, unless the viewer went back later and no report of that reached the cluster. Returns 0
   * if the title has been replaced by a version that ends before the position.
   */
  getResumePosition(title: string, playback: Playback): number {
    const entry = this.getEntry(title);
    if (entry?.streamId !== playback.streamId || entry.storedSeconds === undefined) return playback.positionSeconds;
    const { duration_s: durationSeconds, title_version: titleVersion } = playback.info;
    const isBeyondEnd = entry.titleVersion !== titleVersion && entry.positionSeconds >= durationSeconds;
    if (isBeyondEnd && playback.positionSeconds > durationSeconds - STORED_POSITION_TOLERANCE_SECONDS) return 0;
    const hasUnstoredRewind = entry.positionSeconds < entry.storedSeconds;
    const hasPlayedElsewhere =
      Math.abs(playback.positionSeconds - entry.storedSeconds) > STORED_POSITION_TOLERANCE_SECONDS;
    if (!hasUnstoredRewind || hasPlayedElsewhere) return playback.positionSeconds;
    return Math.min(entry.positionSeconds, playback.positionSeconds);
  }

  setEntry(title: string, entry: HistoryEntry): void {
    try {
      localStorage.setItem(this.getKey(title), JSON.stringify(entry));
      this.unstoredEntries.delete(title);
    } catch {
      this.unstoredEntries.set(title, structuredClone(entry));
    }
    this.onChange?.(title);
  }

  private getKey(title: string): string {
    return JSON.stringify([KEY_PREFIX, this.account, title]);
  }
}
