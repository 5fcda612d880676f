import type { Title } from "./api.js";
import { getElement } from "./dom.js";
import type { WatchHistory } from "./history.js";

const CARDS_PER_PAGE = 120;
/** The player shows the duration of the longest track, which can be a few frames more than the title's. */
const DURATION_TOLERANCE_SECONDS = 0.2;
const NATURAL_ORDER = new Intl.Collator(undefined, { numeric: true });
/** Letters that Unicode does not decompose into a base letter and a mark. */
const BASE_LETTERS: Record<string, string> = { Æ: "AE", Đ: "D", Ł: "L", Ø: "O", Œ: "OE" };

/** Returns `text` without case, accents and outer spaces. */
function foldText(text: string): string {
  const unmarked = text
    .trim()
    .normalize("NFKD")
    .toUpperCase()
    .replace(/[\u0300-\u036f]/g, "");
  return unmarked.replace(/[^ -~]/g, (letter) => BASE_LETTERS[letter] ?? letter);
}

function formatTime(seconds: number): string {
  const [hours, minutes, remainder] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const parts = hours > 0 ? [hours, minutes, remainder] : [minutes, remainder];
  return parts.map((part, index) => String(part).padStart(index === 0 ? 1 : 2, "0")).join(":");
}

/** Lists the titles that match the filter, each with the viewer's progress. Cards are added as the viewer scrolls. */
export class CatalogView {
  private readonly filter = getElement("filter", HTMLInputElement);
  private readonly list = getElement("titles", HTMLElement);
  private readonly showMoreButton = getElement("show-more", HTMLButtonElement);
  private titles: (Title & { foldedName: string })[] = [];
  private cardsByName = new Map<string, HTMLElement>();
  private readonly progressUpdaters = new WeakMap<HTMLElement, () => void>();
  private maxCardCount = CARDS_PER_PAGE;

  constructor(
    private readonly history: WatchHistory,
    private readonly onSelect: (title: string) => void,
  ) {
    this.filter.addEventListener("input", () => {
      this.maxCardCount = CARDS_PER_PAGE;
      this.renderCards();
    });
    const showMoreCards = (): void => {
      this.maxCardCount += CARDS_PER_PAGE;
      this.renderCards();
    };
    this.showMoreButton.addEventListener("click", showMoreCards);
    new IntersectionObserver((entries) => {
      if (entries.some((entry) => entry.isIntersecting)) showMoreCards();
    }).observe(this.showMoreButton);
    history.onChange = (title) => {
      const card = this.cardsByName.get(title);
      if (card) this.progressUpdaters.get(card)?.();
    };
  }

  setTitles(titles: Title[]): void {
    this.titles = titles.map((title) => ({ ...title, foldedName: foldText(title.name) }));
    this.titles.sort((left, right) => NATURAL_ORDER.compare(left.name, right.name));
    this.renderCards();
  }

  private renderCards(): void {
    const query = foldText(this.filter.value);
    const matches = this.titles.filter((title) => title.foldedName.includes(query));
    const shownTitles = matches.slice(0, this.maxCardCount);
    const cards = new Map(
      shownTitles.map((title) => [title.name, this.cardsByName.get(title.name) ?? this.createCard(title)]),
    );
    // A card that stays is not moved, so it keeps the focus.
    for (const [name, card] of this.cardsByName) if (!cards.has(name)) card.remove();
    let nextCard = this.list.firstElementChild;
    for (const card of cards.values()) {
      if (card === nextCard) nextCard = card.nextElementSibling;
      else this.list.insertBefore(card, nextCard);
    }
    this.cardsByName = cards;
    this.showMoreButton.hidden = cards.size === matches.length;
    const emptyText = query === "" ? "The catalog is empty." : "No title matches the filter.";
    getElement("catalog-status", HTMLElement).textContent =
      matches.length === 0 ? emptyText : `${String(cards.size)} of ${String(matches.length)} titles`;
  }

  private createCard(title: Title): HTMLElement {
    const name = Object.assign(document.createElement("strong"), { textContent: title.name });
    const caption = document.createElement("small");
    const progress = Object.assign(document.createElement("progress"), { max: title.duration_s });
    const updateProgress = (): void => {
      const entry = this.history.getCurrentEntry(title);
      progress.value = entry?.positionSeconds ?? 0;
      const resumeText = entry && !entry.hasEnded ? ` · resume at ${formatTime(entry.positionSeconds)}` : "";
      caption.textContent = formatTime(title.duration_s + DURATION_TOLERANCE_SECONDS) + resumeText;
    };
    updateProgress();

    const button = document.createElement("button");
    button.append(name, caption, progress);
    button.addEventListener("click", () => {
      this.onSelect(title.name);
    });
    const card = document.createElement("li");
    card.append(button);
    this.progressUpdaters.set(card, updateProgress);
    return card;
  }
}
