import { hasStatus, listTitles, type TitlePage } from "./api.js";
import { CatalogView } from "./catalog_view.js";
import { cancelDisplacedClicks } from "./double_click.js";
import { describeFailure, describeWindow, isTransient, waitBeforeRetry } from "./failures.js";
import { WatchHistory } from "./history.js";
import { MessageBox } from "./message_box.js";
import { PlayerView } from "./player_view.js";

const messageBox = new MessageBox();

function showFailure(error: unknown): void {
  // Only the listing of a link for one title can get 404.
  if (hasStatus(error, 404))
    messageBox.showMessage("The title of this link has been removed. Ask your provider for another link.");
  else messageBox.showMessage(describeWindow(error) ?? `The catalog cannot be loaded. ${describeFailure(error)}`);
}

async function fetchTitlePage(search: string, after: string, signal?: AbortSignal): Promise<TitlePage> {
  for (;;) {
    signal?.throwIfAborted();
    try {
      const page = await listTitles(search, after);
      messageBox.hideMessage();
      return page;
    } catch (error) {
      if (!isTransient(error)) throw error;
      showFailure(error);
      await waitBeforeRetry(error);
    }
  }
}

async function loadCatalog(): Promise<void> {
  const page = await fetchTitlePage("", "");
  const history = new WatchHistory(page.account);
  const player = new PlayerView(history);
  new CatalogView(history, (title) => player.selectTitle(title), fetchTitlePage, showFailure).showFirstPage(page);
}

cancelDisplacedClicks();
window.addEventListener("hashchange", () => location.reload());
if (location.hash === "")
  messageBox.showMessage("This page needs a signed URL, which `stripecast url --page TITLE` prints.");
else loadCatalog().catch(showFailure);
