import type { Choices } from "./menus.js";

export interface HistoryEntry {
  streamId: string;
  /** Only for the catalog's progress bars: a resume uses the position that the cluster has stored. */
  positionSeconds: number;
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

  setEntry(title: string, entry: HistoryEntry): void {
    localStorage.setItem(this.getKey(title), JSON.stringify(entry));
    this.onChange?.(title);
  }

  private getKey(title: string): string {
    return JSON.stringify(["stripecast", this.account, title]);
  }
}
