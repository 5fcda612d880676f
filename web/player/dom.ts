export function getElement<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with id "${id}"`);
  return element;
}

/** Shows `error` above the player, or hides the message if it is null. */
export function showError(error: unknown): void {
  const element = getElement("error", HTMLElement);
  element.hidden = error === null;
  element.textContent = error instanceof Error ? error.message : "";
}
