import { getElement } from "./dom.js";

/** Shows one message at a time at the top of the viewport, wherever the page is scrolled to. */
export class MessageBox {
  private readonly element = document.createElement("div");

  /** `actions` maps the label of each button to its handler. */
  showMessage(text: string, actions: Record<string, () => void> = {}): void {
    // Repeating a message would make a screen reader announce it again.
    if (this.element.isConnected && this.element.textContent === text + Object.keys(actions).join("")) return;
    const buttons = Object.entries(actions).map(([textContent, onclick]) =>
      Object.assign(document.createElement("button"), { textContent, onclick }),
    );
    this.element.replaceChildren(Object.assign(document.createElement("span"), { textContent: text }), ...buttons);
    getElement("messages", HTMLElement).append(this.element);
  }

  hideMessage(): void {
    this.element.remove();
  }
}
