import { listTitles } from "./api.js";
import { CatalogView } from "./catalog_view.js";
import { showError } from "./dom.js";
import { WatchHistory } from "./history.js";
import { PlayerView } from "./player_view.js";

async function loadPage(): Promise<void> {
  if (location.hash === "") throw new Error("This page needs a signed URL, which `stripecast url --page` prints.");
  let page = await listTitles("");
  const history = new WatchHistory(page.account);
  const player = new PlayerView(history);
  const catalog = new CatalogView(history, (title) => void player.playTitle(title));
  catalog.addTitles(page.titles);
  while (page.has_more) {
    page = await listTitles(page.titles[page.titles.length - 1].name);
    catalog.addTitles(page.titles);
  }
}

window.addEventListener("hashchange", () => {
  location.reload();
});
loadPage().catch(showError);
