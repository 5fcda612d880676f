import { getElement } from "./dom.js";

export const MENU_IDS = ["audio", "subtitles", "quality"] as const;
export type MenuId = (typeof MENU_IDS)[number];
/** The `key` of the item that the viewer has chosen in each menu. */
export type Choices = Partial<Record<MenuId, string>>;

export interface MenuItem {
  /** Identifies the item in every playback of the title, in HLS and DASH. */
  key: string;
  label: string;
  languageTag?: string;
  /** Of subtitles: they are shown unless the viewer has chosen. */
  isDefault?: boolean;
  /** Of subtitles: they translate only what the audio of their language does not. */
  isForced?: boolean;
}

export interface Menu {
  items: MenuItem[];
  selectedIndex: number;
  selectItem(index: number): void;
}

export type Menus = Partial<Record<MenuId, Menu>>;

export const OFF_ITEM: MenuItem = { key: "", label: "Off" };

const LANGUAGE_NAMES = new Intl.DisplayNames(document.documentElement.lang, { type: "language", fallback: "none" });

function getLanguageName(tag: string): string | undefined {
  try {
    return tag === "und" ? undefined : LANGUAGE_NAMES.of(tag);
  } catch {
    return undefined; // `tag` is not well-formed.
  }
}

/** The name of a track without a title starts with its language code, such as "fra" or "fra (forced)". */
export function describeTrack(name: string, languageTag: string): MenuItem {
  const language = getLanguageName(languageTag);
  if (language === undefined) return { key: name, label: name, languageTag };
  const label = name.replace(/^\S+/, (word) => (getLanguageName(word) === language ? language : word));
  return { key: name, label: label.includes(language) ? label : `${language} (${label})`, languageTag };
}

/** The first item is automatic selection. `autoHeight` is the height that it is playing, or 0. */
export function describeQualities(levels: { height: number; bitrate: number }[], autoHeight: number): MenuItem[] {
  const items = levels.map((level) => {
    const sameHeightLevels = levels.filter((other) => other.height === level.height);
    const bitrateText = sameHeightLevels.length > 1 ? `, ${(level.bitrate / 1e6).toFixed(1)} Mbit/s` : "";
    const name = `${String(level.height)}p`;
    return { key: `${name} ${String(sameHeightLevels.indexOf(level))}`, label: name + bitrateText };
  });
  const autoItem = { key: "", label: autoHeight > 0 ? `Auto (${String(autoHeight)}p)` : "Auto" };
  return [autoItem, ...(items.length > 1 ? items : [])];
}

/** Selects the item `key`, if the menu has it. */
export function applyChoice(menu: Menu, key: string | undefined): void {
  const index = menu.items.findIndex((item) => item.key === key);
  if (index >= 0 && index !== menu.selectedIndex) menu.selectItem(index);
}

/** Returns the key of the viewer's subtitles; without a choice, of the default ones. Off shows the audio's forced ones. */
export function resolveSubtitles({ audio, subtitles }: Menus, choices: Choices): string {
  const audioItem = audio?.items.find((item) => item.key === choices.audio) ?? audio?.items.at(audio.selectedIndex);
  const getLanguage = (item?: MenuItem): string | undefined => item?.languageTag?.split("-")[0] || undefined;
  const audioLanguage = getLanguage(audioItem);
  const suitsAudio = (item: MenuItem): boolean =>
    audioLanguage === undefined || (getLanguage(item) ?? audioLanguage) === audioLanguage;
  const key = choices.subtitles ?? subtitles?.items.find((item) => item.isDefault)?.key ?? OFF_ITEM.key;
  return key === OFF_ITEM.key
    ? (subtitles?.items.find((item) => item.isForced && suitsAudio(item)) ?? OFF_ITEM).key
    : key;
}

export function applySubtitles(menus: Menus, choices: Choices): void {
  if (menus.subtitles) applyChoice(menus.subtitles, resolveSubtitles(menus, choices));
}

/** Writes only what has changed, so that an open menu is not disturbed. */
export function renderMenu(id: MenuId, menu: Menu | undefined): void {
  const select = getElement(id, HTMLSelectElement);
  const labels = menu?.items.map((item) => item.label) ?? [];
  select.labels[0].hidden = labels.length < 2;
  if (select.length !== labels.length) select.length = labels.length;
  labels.forEach((label, index) => {
    if (select.options[index].textContent !== label) select.options[index].textContent = label;
  });
  if (menu && select.selectedIndex !== menu.selectedIndex) select.selectedIndex = menu.selectedIndex;
}
