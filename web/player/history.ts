export interface HistoryEntry {
  streamId: string;
  /** Only for the catalog's progress bars: a resume uses the position that the cluster has stored. */
  positionSeconds: number;
  hasEnded: boolean;
}

/** The streams that an account has played in this browser, by title. It dispatches "change" for each update. */
export class WatchHistory extends EventTarget {
  constructor(private readonly account: string) {
    super();
  }

  getEntry(title: string): HistoryEntry | null {
    return JSON.parse(localStorage.getItem(this.getKey(title)) ?? "null") as HistoryEntry | null;
  }

  setEntry(title: string, entry: HistoryEntry): void {
    localStorage.setItem(this.getKey(title), JSON.stringify(entry));
    this.dispatchEvent(new Event("change"));
  }

  private getKey(title: string): string {
    return JSON.stringify(["stripecast", this.account, title]);
  }
}
