import { getElement } from "./dom.js";

/** Shows one message at a time at the top of the viewport, wherever the page is scrolled to. */
export class MessageBox {
  private readonly element = document.createElement("div");
  private previousFocus: Element | null = null;

  constructor() {
    this.element.addEventListener("keydown", ({ key }) => {
      if (key === "Escape") this.element.querySelector<HTMLElement>("button:last-child")?.click();
    });
  }

  /** `actions` maps the label of each button to its handler. The last one dismisses, and has the focus and Escape. */
  showMessage(text: string, actions: Record<string, () => void> = {}): void {
    // Repeating a message would make a screen reader announce it again.
    if (this.element.isConnected && this.element.textContent === text + Object.keys(actions).join("")) return;
    const buttons = Object.entries(actions).map(([textContent, onclick]) =>
      Object.assign(document.createElement("button"), { textContent, onclick }),
    );
    if (!this.element.contains(document.activeElement)) this.previousFocus = document.activeElement;
    this.element.replaceChildren(Object.assign(document.createElement("span"), { textContent: text }), ...buttons);
    getElement("messages", HTMLElement).append(this.element);
    buttons.at(-1)?.focus();
  }

  hideMessage(): void {
    if (this.element.contains(document.activeElement) && this.previousFocus instanceof HTMLElement)
      this.previousFocus.focus({ preventScroll: true });
    this.element.remove();
  }
}
