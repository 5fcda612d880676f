import { resolveLinkUrl, type Title, type TitlePage } from "./api.js";
import { formatTime, getElement } from "./dom.js";
import type { WatchHistory } from "./history.js";

/** Covers the pause between two keys, so that typing a word sends one request. */
const SEARCH_DELAY_MS = 150;
/** The player shows the duration of the longest track, which can be a few frames more than the title's. */
const DURATION_TOLERANCE_SECONDS = 0.2;

/** Resolves to the page that follows `after` among the titles whose names have the words of `search`. */
export type PageFetcher = (search: string, after: string, signal: AbortSignal) => Promise<TitlePage>;

/** Lists the titles that match the filter, each with the viewer's progress. Pages are fetched as the viewer scrolls. */
export class CatalogView {
  private readonly filter = getElement("filter", HTMLInputElement);
  private readonly list = getElement("titles", HTMLElement);
  private readonly showMoreButton = getElement("show-more", HTMLButtonElement);
  private titles: Title[] = [];
  private search = "";
  /** Null after the last page, and while a page is being fetched. */
  private nextAfter: string | null = null;
  private searchController = new AbortController();
  private readonly buttonObserver = new IntersectionObserver((entries) => {
    if (entries.some((entry) => entry.isIntersecting)) this.fetchNextPage();
  });
  private cardsByName = new Map<string, HTMLElement>();
  private readonly progressUpdaters = new WeakMap<HTMLElement, () => void>();

  constructor(
    private readonly history: WatchHistory,
    private readonly onSelect: (title: string) => void,
    private readonly fetchPage: PageFetcher,
    private readonly onFailure: (error: unknown) => void,
  ) {
    let searchTimer = 0;
    this.filter.addEventListener("input", () => {
      window.clearTimeout(searchTimer);
      searchTimer = window.setTimeout(() => {
        this.startSearch();
      }, SEARCH_DELAY_MS);
    });
    this.showMoreButton.addEventListener("click", () => {
      this.fetchNextPage();
    });
    history.onChange = (title) => {
      const card = this.cardsByName.get(title);
      if (card) this.progressUpdaters.get(card)?.();
    };
  }

  /** `page` is the first one without a search. The viewer may have typed one while it loaded. */
  showFirstPage(page: TitlePage): void {
    this.addPage(page);
    if (this.filter.value !== "") this.startSearch();
  }

  private startSearch(): void {
    this.searchController.abort();
    this.searchController = new AbortController();
    this.search = this.filter.value.trim();
    this.titles = [];
    this.nextAfter = "";
    this.fetchNextPage();
  }

  private fetchNextPage(): void {
    const after = this.nextAfter;
    if (after === null) return;
    this.nextAfter = null;
    const { signal } = this.searchController;
    this.fetchPage(this.search, after, signal).then(
      (page) => {
        if (!signal.aborted) this.addPage(page);
      },
      (error: unknown) => {
        if (signal.aborted) return;
        this.nextAfter = after;
        this.onFailure(error);
      },
    );
  }

  private addPage(page: TitlePage): void {
    this.titles.push(...page.titles);
    this.nextAfter = page.has_more ? page.next_after : null;
    this.renderCards();
    this.showMoreButton.hidden = !page.has_more;
    // A new observation reports the button again if a short page has left it in view.
    this.buttonObserver.disconnect();
    this.buttonObserver.observe(this.showMoreButton);
    const count = this.titles.length;
    const emptyText = this.search === "" ? "The catalog is empty." : "No title matches the filter.";
    const countText = `${String(count)} ${count === 1 ? "title" : "titles"}${page.has_more ? " so far" : ""}`;
    getElement("catalog-status", HTMLElement).textContent = count === 0 && !page.has_more ? emptyText : countText;
  }

  private renderCards(): void {
    const cards = new Map(
      this.titles.map((title) => [title.name, this.cardsByName.get(title.name) ?? this.createCard(title)]),
    );
    // A card that stays is not moved, so it keeps the focus.
    for (const [name, card] of this.cardsByName) if (!cards.has(name)) card.remove();
    let nextCard = this.list.firstElementChild;
    for (const card of cards.values()) {
      if (card === nextCard) nextCard = card.nextElementSibling;
      else this.list.insertBefore(card, nextCard);
    }
    this.cardsByName = cards;
  }

  private createCard(title: Title): HTMLElement {
    const name = Object.assign(document.createElement("strong"), { textContent: title.name });
    const caption = document.createElement("small");
    const progress = Object.assign(document.createElement("progress"), { max: title.duration_s });
    const updateProgress = (): void => {
      const entry = this.history.getCurrentEntry(title);
      // After a replacement by a version that ends before the position, the title starts at its beginning.
      const isResumable = entry !== null && !entry.hasEnded && entry.positionSeconds < title.duration_s;
      progress.value = isResumable || entry?.hasEnded ? entry.positionSeconds : 0;
      const resumeText = isResumable ? ` · resume at ${formatTime(entry.positionSeconds)}` : "";
      caption.textContent = formatTime(title.duration_s + DURATION_TOLERANCE_SECONDS) + resumeText;
    };
    updateProgress();

    const button = document.createElement("button");
    button.append(name, caption, progress);
    if (title.poster_url) {
      const poster = Object.assign(document.createElement("img"), { alt: "", loading: "lazy" });
      poster.src = resolveLinkUrl(title.poster_url);
      button.prepend(poster);
    }
    button.addEventListener("click", () => {
      this.onSelect(title.name);
    });
    const card = document.createElement("li");
    card.append(button);
    this.progressUpdaters.set(card, updateProgress);
    return card;
  }
}
