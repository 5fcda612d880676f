// Element construction and number formats. Strings become text nodes, never markup.

export function createElement(tag: string, className: string, ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function getElement<T extends HTMLElement>(selector: string): T {
  const element = document.querySelector<T>(selector);
  if (!element) throw new Error(`the page has no element ${selector}`);
  return element;
}

export function createMeter(share: number): HTMLElement {
  const meter = createElement("div", "meter");
  meter.style.setProperty("--share", formatPercent(Math.min(share, 1)));
  return meter;
}

export function formatCount(count: number): string {
  return Math.round(count).toLocaleString("en");
}

export function formatPercent(share: number): string {
  return `${Math.round(100 * (share || 0))}%`;
}

export function formatRate(mbit: number): string {
  if (mbit > 0 && mbit < 10) return `${mbit.toFixed(1)} Mbit/s`;
  return mbit >= 1000 ? `${(mbit / 1000).toFixed(1)} Gbit/s` : `${Math.round(mbit)} Mbit/s`;
}

export function formatBytes(byteCount: number): string {
  const exponent = Math.min(4, Math.floor(Math.log2(byteCount || 1) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent >= 3 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

export function formatDuration(seconds: number): string {
  if (seconds < 100) return `${Math.round(seconds)} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatSlack(seconds: number | null): string {
  return seconds === null ? "–" : `${seconds.toFixed(1)} s`;
}

export function formatDate(unixSeconds: number): string {
  return new Date(1000 * unixSeconds).toLocaleDateString("en-GB", { day: "numeric", month: "short", year: "numeric" });
}

export function formatTime(unixSeconds: number): string {
  return new Date(1000 * unixSeconds).toLocaleTimeString("en-GB");
}
