import type { Title } from "./api.js";
import { getElement } from "./dom.js";
import type { WatchHistory } from "./history.js";

const MAX_CARD_COUNT = 120;

function formatTime(seconds: number): string {
  const [hours, minutes, remainder] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const parts = hours > 0 ? [hours, minutes, remainder] : [minutes, remainder];
  return parts.map((part, index) => String(part).padStart(index === 0 ? 1 : 2, "0")).join(":");
}

/** Lists the titles that match the filter, each with the viewer's progress. */
export class CatalogView {
  private readonly titles: Title[] = [];
  private readonly filter = getElement("filter", HTMLInputElement);
  private cardLifetime = new AbortController();

  constructor(
    private readonly history: WatchHistory,
    private readonly onSelect: (title: string) => void,
  ) {
    this.filter.addEventListener("input", () => {
      this.renderCards();
    });
  }

  addTitles(titles: Title[]): void {
    this.titles.push(...titles);
    this.renderCards();
  }

  private renderCards(): void {
    this.cardLifetime.abort();
    this.cardLifetime = new AbortController();
    const query = this.filter.value.toLowerCase();
    const matches = this.titles.filter((title) => title.name.toLowerCase().includes(query));
    const cards = matches.slice(0, MAX_CARD_COUNT).map((title) => this.createCard(title));
    getElement("titles", HTMLElement).replaceChildren(...cards);
    getElement("catalog-status", HTMLElement).textContent =
      `${String(cards.length)} of ${String(this.titles.length)} titles`;
  }

  private createCard(title: Title): HTMLElement {
    const name = Object.assign(document.createElement("strong"), { textContent: title.name });
    const caption = document.createElement("small");
    const progress = Object.assign(document.createElement("progress"), { max: title.duration_s });
    const updateProgress = (): void => {
      const entry = this.history.getEntry(title.name);
      progress.value = entry?.positionSeconds ?? 0;
      const resumeText = entry && !entry.hasEnded ? ` · resume at ${formatTime(entry.positionSeconds)}` : "";
      caption.textContent = formatTime(title.duration_s) + resumeText;
    };
    updateProgress();
    this.history.addEventListener("change", updateProgress, { signal: this.cardLifetime.signal });

    const button = document.createElement("button");
    button.append(name, caption, progress);
    button.addEventListener("click", () => {
      this.onSelect(title.name);
    });
    const card = document.createElement("li");
    card.append(button);
    return card;
  }
}
