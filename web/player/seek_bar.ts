import type { Playback } from "./api.js";
import { formatTime, getElement } from "./dom.js";
import { type Cue, findCue, loadCues, ThumbnailPainter } from "./previews.js";

/** The seek bar and the chapter menu of a title with previews. A page cannot draw over the browser's own seek bar. */
export class SeekBar {
  private readonly video = getElement("video", HTMLVideoElement);
  private readonly container = getElement("seek-bar", HTMLElement);
  private readonly slider = getElement("position", HTMLInputElement);
  private readonly preview = getElement("preview", HTMLElement);
  private readonly menu = getElement("chapter", HTMLSelectElement);
  private playback: Playback | null = null;
  private painter: ThumbnailPainter | null = null;
  private thumbnails: Cue[] = [];
  private chapters: Cue[] = [];
  private isDragging = false;

  /** The bar is hidden until `loadPreviews` has found some, and after `signal`. */
  constructor(private readonly signal: AbortSignal) {
    const { video, slider, menu } = this;
    const addListener = (target: EventTarget, types: string[], listener: (event: Event) => void): void => {
      for (const type of types) target.addEventListener(type, listener, { signal });
    };
    addListener(video, ["timeupdate", "seeking"], () => this.showPosition());
    addListener(slider, ["pointermove"], (event) => {
      const { left, width } = slider.getBoundingClientRect();
      if (!this.isDragging) this.showPreview(((event as PointerEvent).clientX - left) / width);
    });
    addListener(slider, ["input"], () => {
      this.isDragging = true;
      this.showPreview(slider.valueAsNumber / Number(slider.max));
    });
    addListener(slider, ["change"], () => {
      this.isDragging = false;
      video.currentTime = slider.valueAsNumber;
    });
    // A drag that ends where it began causes no change.
    addListener(slider, ["pointerleave", "blur"], () => {
      this.isDragging = false;
      this.preview.hidden = true;
    });
    addListener(menu, ["change"], () => (video.currentTime = this.chapters[menu.selectedIndex].startSeconds));
    signal.addEventListener("abort", () => this.showCues([], []));
  }

  /** Call it after each start of an engine. A resume may have brought another version of the title. */
  async loadPreviews(playback: Playback): Promise<void> {
    if (playback === this.playback) return;
    this.playback = playback;
    const { thumbnails_path: thumbnailsPath, chapters_path: chaptersPath } = playback.info;
    const cues = await Promise.all(
      [thumbnailsPath, chaptersPath].map((path) => loadCues(playback, path, this.signal)),
    ).catch(() => null);
    if (this.signal.aborted || playback !== this.playback) return;
    if (cues === null) this.playback = null;
    const canvas = getElement("thumbnail", HTMLCanvasElement);
    this.painter = new ThumbnailPainter(canvas, playback, playback.url + (thumbnailsPath ?? ""), this.signal);
    this.slider.max = String(playback.info.duration_s);
    this.showCues(cues?.[0] ?? [], cues?.[1] ?? []);
  }

  private showCues(thumbnails: Cue[], chapters: Cue[]): void {
    this.thumbnails = thumbnails;
    this.chapters = chapters;
    this.container.hidden = thumbnails.length + chapters.length === 0;
    this.preview.hidden = true;
    getElement("chapter-label", HTMLElement).hidden = chapters.length === 0;
    this.menu.replaceChildren(...chapters.map((chapter) => new Option(chapter.text)));
    const marks = chapters.map(({ startSeconds }) => {
      const mark = document.createElement("span");
      mark.style.left = `${String((100 * startSeconds) / Number(this.slider.max))}%`;
      return mark;
    });
    getElement("chapter-marks", HTMLElement).replaceChildren(...marks);
    this.showPosition();
  }

  private showPosition(): void {
    if (this.isDragging || this.container.hidden) return;
    const seconds = this.video.currentTime;
    this.slider.valueAsNumber = seconds;
    this.slider.setAttribute("aria-valuetext", formatTime(seconds));
    // The element rounds the time of a seek.
    const chapter = findCue(this.chapters, seconds + 0.001);
    const index = chapter ? this.chapters.indexOf(chapter) : -1;
    if (this.menu.selectedIndex !== index) this.menu.selectedIndex = index;
  }

  /** `share` is the position over the title's duration. */
  private showPreview(share: number): void {
    const limitedShare = Math.min(Math.max(share, 0), 0.9999);
    const seconds = limitedShare * Number(this.slider.max);
    this.painter?.drawThumbnail(findCue(this.thumbnails, seconds));
    const texts = [formatTime(seconds), findCue(this.chapters, seconds)?.text ?? []];
    getElement("preview-text", HTMLElement).textContent = texts.flat().join(" · ");
    this.preview.style.setProperty("--share", String(limitedShare));
    this.preview.hidden = false;
  }
}
