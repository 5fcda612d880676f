import type { Playback } from "./api.js";
import type { Choices } from "./menus.js";

/** A unit and the reports that were stored without an acknowledgement before an outage. */
const STORED_POSITION_TOLERANCE_SECONDS = 12;

export interface HistoryEntry {
  streamId: string;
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

  constructor(private readonly account: string) {}

  getEntry(title: string): HistoryEntry | null {
    return JSON.parse(localStorage.getItem(this.getKey(title)) ?? "null") as HistoryEntry | null;
  }

  /** Returns the stored position, unless the viewer went back later and no report of that reached the cluster. */
  getResumePosition(title: string, playback: Playback): number {
    const entry = this.getEntry(title);
    if (entry?.streamId !== playback.streamId || entry.storedSeconds === undefined) return playback.positionSeconds;
    const hasUnstoredRewind = entry.positionSeconds < entry.storedSeconds;
    const hasPlayedElsewhere =
      Math.abs(playback.positionSeconds - entry.storedSeconds) > STORED_POSITION_TOLERANCE_SECONDS;
    if (!hasUnstoredRewind || hasPlayedElsewhere) return playback.positionSeconds;
    return Math.min(entry.positionSeconds, playback.positionSeconds);
  }

  setEntry(title: string, entry: HistoryEntry): void {
    localStorage.setItem(this.getKey(title), JSON.stringify(entry));
    this.onChange?.(title);
  }

  private getKey(title: string): string {
    return JSON.stringify(["stripecast", this.account, title]);
  }
}
