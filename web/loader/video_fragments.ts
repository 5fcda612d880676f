// Reads and changes the times of a video segment's `traf` boxes, in the layout of src/media/mp4/fragment_writer.cc.

const BOX_HEADER_LENGTH = 8;
/** A sample that is not a sync sample, or that depends on others, is no keyframe. */
const NON_KEYFRAME_FLAGS = 0x1010000;
// Offsets in the payloads of `tfhd`, `tfdt` and `trun`.
const DEFAULT_DURATION_OFFSET = 12;
const DEFAULT_FLAGS_OFFSET = 16;
const DECODE_TIME_OFFSET = 4;
const SAMPLE_COUNT_OFFSET = 4;
const SAMPLE_TABLE_OFFSET = 12;
/** The flag of `trun` for each field of a sample, in the order of the fields. */
const SAMPLE_FIELD_FLAGS = { duration: 0x100, size: 0x200, flags: 0x400, compositionOffset: 0x800 };

/** Returns the payloads of the boxes of `type` in `parent`. */
function listBoxes(parent: DataView, type: string): DataView[] {
  const payloads = [];
  for (let offset = 0, length; offset + BOX_HEADER_LENGTH <= parent.byteLength; offset += length) {
    length = parent.getUint32(offset);
    if (length < BOX_HEADER_LENGTH) throw new RangeError(`the MP4 box at offset ${String(offset)} has no valid length`);
    const start = parent.byteOffset + offset;
    if (String.fromCharCode(...new Uint8Array(parent.buffer, start + 4, 4)) !== type) continue;
    payloads.push(new DataView(parent.buffer, start + BOX_HEADER_LENGTH, length - BOX_HEADER_LENGTH));
  }
  return payloads;
}

/** A view of one `traf` box. Times are in the track's ticks. */
export class VideoFragment {
  readonly sampleCount: number;
  private readonly header: DataView;
  private readonly time: DataView;
  private readonly run: DataView;
  private readonly fieldFlags: number[];

  constructor(traf: DataView) {
    [this.header, this.time, this.run] = ["tfhd", "tfdt", "trun"].map((type) => listBoxes(traf, type)[0]);
    this.sampleCount = this.run.getUint32(SAMPLE_COUNT_OFFSET);
    this.fieldFlags = Object.values(SAMPLE_FIELD_FLAGS).filter((flag) => this.run.getUint32(0) & flag);
  }

  getDecodeTime(): number {
    return this.time.getUint32(DECODE_TIME_OFFSET) * 2 ** 32 + this.time.getUint32(DECODE_TIME_OFFSET + 4);
  }

  /** The default flags are those of the first sample. */
  startsWithKeyframe(): boolean {
    return (this.header.getUint32(DEFAULT_FLAGS_OFFSET) & NON_KEYFRAME_FLAGS) === 0;
  }

  /**
   * Decodes the samples from `startTime` on, each for `duration`. A sample keeps a later composition time, which it has
   * if B-frames of the next segment precede it. No box changes its length, so all offsets stay valid.
   */
  retimeSamples(startTime: number, duration: number): void {
    const { header, run } = this;
    let oldTime = this.getDecodeTime();
    for (let index = 0; index < this.sampleCount; ++index) {
      const shift = startTime + index * duration - oldTime;
      const offsetField = this.findField(index, SAMPLE_FIELD_FLAGS.compositionOffset);
      if (offsetField !== null) run.setInt32(offsetField, Math.max(0, run.getInt32(offsetField) - shift));
      const durationField = this.findField(index, SAMPLE_FIELD_FLAGS.duration);
      oldTime += durationField === null ? header.getUint32(DEFAULT_DURATION_OFFSET) : run.getUint32(durationField);
      if (durationField !== null) run.setUint32(durationField, duration);
    }
    header.setUint32(DEFAULT_DURATION_OFFSET, duration);
    this.time.setUint32(DECODE_TIME_OFFSET, Math.floor(startTime / 2 ** 32));
    this.time.setUint32(DECODE_TIME_OFFSET + 4, startTime % 2 ** 32);
  }

  /** Returns the offset in `run` of a sample's field, or null if the samples do not have that field. */
  private findField(sampleIndex: number, flag: number): number | null {
    const fieldIndex = this.fieldFlags.indexOf(flag);
    return fieldIndex < 0 ? null : SAMPLE_TABLE_OFFSET + 4 * (sampleIndex * this.fieldFlags.length + fieldIndex);
  }
}

/** Returns the fragments of `segment` that have samples. */
export function listVideoFragments(segment: ArrayBuffer): VideoFragment[] {
  return listBoxes(new DataView(segment), "moof")
    .flatMap((moof) => listBoxes(moof, "traf"))
    .map((traf) => new VideoFragment(traf))
    .filter((fragment) => fragment.sampleCount > 0);
}
