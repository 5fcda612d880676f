import type { LongGop } from "./api.js";

/** Covers the difference between a library's segment times and the gateway's times of a GOP. */
const BOUNDARY_TOLERANCE_SECONDS = 0.25;

/**
 * Suspends the automatic choice of quality while the next segment continues a GOP. The browser cannot decode such a
 * segment of another rendition, so the picture would freeze until the next keyframe.
 */
export class QualityLock {
  /** The library has a fixed quality, although the viewer has chosen none. */
  private isLocked = false;

  constructor(
    private readonly longGops: LongGop[],
    private readonly library: { isAutomatic: () => boolean; setAutomatic: (isAutomatic: boolean) => void },
  ) {}

  /** Call it when a video segment that ends at `endSeconds` has arrived, before the library requests the next. */
  handleSegment(endSeconds: number): void {
    const continuesGop = this.longGops.some(
      (gop) => Math.min(endSeconds - gop.start_s, gop.end_s - endSeconds) > BOUNDARY_TOLERANCE_SECONDS,
    );
    if (continuesGop === this.isLocked || !this.isAutomatic()) return;
    this.isLocked = continuesGop;
    this.library.setAutomatic(!continuesGop);
  }

  /** Returns whether the viewer leaves the choice of quality to the library. */
  isAutomatic(): boolean {
    return this.isLocked || this.library.isAutomatic();
  }
}
