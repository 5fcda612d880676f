// Signs in, polls the status and updates the page.

import { createElement, formatCount, formatTime, getElement } from "./elements.js";
import { renderGroups } from "./groups_view.js";
import { findProblems, type Severity } from "./health.js";
import { renderMachines } from "./machines_view.js";
import { renderMetrics } from "./metrics_view.js";
import { renderEvents, renderServers } from "./sidebar_view.js";
import type { CatalogSummary, ClusterStatus } from "./status.js";
import { mergeWithHistory } from "./status_history.js";
import { updateChildren } from "./update_dom.js";

const POLL_INTERVAL_MS = 1000;
const CATALOG_POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 3000;

/** The result of the latest request. */
let catalog: CatalogSummary | Error = new Error("it has not been read yet");
let shownStatus: ClusterStatus | null = null;
let selectedGroup: number | null = null;

/** The head-end has answered, with an error. */
class AnswerError extends Error {}

function showCards(selector: string, cards: HTMLElement[]): void {
  getElement(selector).hidden = cards.length === 0;
  updateChildren(getElement(`${selector} .cards`), cards);
}

function showGroups(status: ClusterStatus): void {
  const { panels, cards } = renderGroups(status, selectedGroup);
  updateChildren(getElement("#groups"), panels);
  showCards("#group-cards", cards);
}

function showBanner(severity: Severity, headline: string, detail: string): void {
  const banner = getElement("#banner");
  banner.className = severity;
  updateChildren(banner, [createElement("strong", "", headline), new Text(detail)]);
  document.title = severity === "ok" ? "Stripecast" : `⚠ ${headline} · Stripecast`;
}

function showStatus(answer: ClusterStatus): void {
  if (answer.is_starting)
    return showBanner("warning", "This head-end has just started or woken", "it is waiting for the nodes' reports");
  const status = (shownStatus = mergeWithHistory(answer));
  const problems = findProblems(status, catalog);
  const [headline, ...details] = problems.map((problem) => problem.message);
  if (problems.length > 0) {
    showBanner(problems[0].severity, headline, [problems[0].remedy ?? [], details].flat().join(" · "));
  } else {
    showBanner("ok", `All ${formatCount(status.nodes.length)} nodes are healthy`, "every group can lose a node");
  }
  getElement("#source").textContent = `from ${status.headend} at ${formatTime(status.time_unix_s)}`;
  updateChildren(getElement("#metrics"), renderMetrics(status));
  showGroups(status);
  showCards("#machines", renderMachines(status));
  updateChildren(getElement("#servers"), renderServers(status));
  updateChildren(getElement("#events"), renderEvents(status));
}

/** Moves a token from the URL's fragment to the tab's storage, so that it does not stay in the address bar. */
function loadToken(): string | null {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token");
}

/** Returns null if there is no token, or the head-end rejects it. */
async function fetchJson<T>(path: string): Promise<T | null> {
  const token = loadToken();
  if (!token) return null;
  const headers = { authorization: `Bearer ${encodeURIComponent(token)}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return (await response.json()) as T;
  if (response.status !== 401 && response.status !== 403) {
    const body = (await response.json().catch(() => ({}))) as { error?: { message: string } };
    throw new AnswerError(body.error?.message ?? `HTTP status ${response.status}`);
  }
  sessionStorage.removeItem("token");
  showBanner("warning", "The token was rejected", "it needs the admin role and a current key");
  return null;
}

async function pollStatus(): Promise<void> {
  const content = getElement("main");
  try {
    const status = await fetchJson<ClusterStatus>("v1/status");
    if (status) showStatus(status);
    getElement("#login").hidden = status !== null;
    content.hidden = status === null;
    content.classList.toggle("stale", status !== null && (status.is_starting || !status.is_metadata_available));
  } catch (error) {
    if (error instanceof AnswerError)
      showBanner("critical", `This head-end has no status: ${error.message}`, "the figures below are stale");
    else showBanner("critical", "This head-end does not answer", `the figures below are stale (${String(error)})`);
    content.classList.add("stale");
  }
  setTimeout(() => void pollStatus(), POLL_INTERVAL_MS);
}

async function pollCatalog(): Promise<void> {
  catalog = (await fetchJson<CatalogSummary>("v1/catalog").catch((error: unknown) => error as Error)) ?? catalog;
  setTimeout(() => void pollCatalog(), catalog instanceof Error ? POLL_INTERVAL_MS : CATALOG_POLL_INTERVAL_MS);
}

getElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement<HTMLInputElement>("#token").value.trim());
});
getElement("#group-cards").addEventListener("click", ({ target }) => {
  const key = (target as Element).closest<HTMLElement>(".card")?.dataset.key;
  if (key === undefined || !shownStatus) return;
  selectedGroup = selectedGroup === Number(key) ? null : Number(key);
  showGroups(shownStatus);
  document.querySelector(`#groups > [data-key="${selectedGroup}"]`)?.scrollIntoView({ block: "nearest" });
});
void pollCatalog().then(pollStatus);
