// The thumbnails and chapters of a playback, which the gateway lists as WebVTT.

import type { Playback } from "./api.js";

const MAX_IMAGE_COUNT = 8;

export interface Cue {
  startSeconds: number;
  endSeconds: number;
  text: string;
}

function parseTime(text: string): number {
  return text.split(":").reduce((seconds, field) => 60 * seconds + Number(field), 0);
}

/** Reads the gateway's own files, whose cues have one line without markup. */
export async function loadCues(playback: Playback, path: string | null, signal: AbortSignal): Promise<Cue[]> {
  if (!path) return [];
  const file = new TextDecoder().decode(await playback.loadFile(playback.url + path, signal));
  return [...file.matchAll(/\n([\d:.]+) --> ([\d:.]+)\n([^\n]*)/g)].map(([, start, end, text]) => ({
    startSeconds: parseTime(start),
    endSeconds: parseTime(end),
    text: text.replaceAll("&lt;", "<").replaceAll("&gt;", ">").replaceAll("&amp;", "&"),
  }));
}

export function findCue(cues: Cue[], seconds: number): Cue | undefined {
  return cues.find((cue) => cue.startSeconds <= seconds && seconds < cue.endSeconds);
}

/** Draws the thumbnail that was requested last. It loads one image at a time, which leaves the link to the video. */
export class ThumbnailPainter {
  private readonly images = new Map<string, ImageBitmap>();
  private requestedCue?: Cue;
  private isLoading = false;

  /** `cuesUrl` is that of the file with the cues. */
  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly playback: Playback,
    private readonly cuesUrl: string,
    private readonly signal: AbortSignal,
  ) {}

  /** The canvas is hidden until the image has arrived. */
  drawThumbnail(cue: Cue | undefined): void {
    this.requestedCue = cue;
    const [name, area] = cue?.text.split("#xywh=") ?? [];
    const image = this.images.get(name);
    this.canvas.hidden = !image;
    if (!image) {
      if (cue && !this.isLoading) void this.loadImage(name);
      return;
    }
    const [x, y, width, height] = area.split(",").map(Number);
    Object.assign(this.canvas, { width, height });
    this.canvas.getContext("2d")?.drawImage(image, x, y, width, height, 0, 0, width, height);
  }

  private async loadImage(name: string): Promise<void> {
    this.isLoading = true;
    try {
      const bytes = await this.playback.loadFile(new URL(name, this.cuesUrl).href, this.signal);
      this.images.set(name, await createImageBitmap(new Blob([bytes])));
    } catch {
      return; // The next move of the pointer tries again.
    } finally {
      this.isLoading = false;
    }
    if (this.images.size > MAX_IMAGE_COUNT) this.images.delete([...this.images.keys()][0]);
    if (!this.signal.aborted) this.drawThumbnail(this.requestedCue);
  }
}
