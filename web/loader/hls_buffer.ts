// hls.js keeps buffered ranges after a seek. A segment that is appended before such a range overwrites its pre-roll, so
// the browser removes the rest of that GOP. If a later keyframe follows in the range, Chromium still reports the removed
// frames as buffered, so hls.js does not load them again. So the adapter first flushes all video after the segment.

// The parts of hls.js that this file uses, so that the package depends on no library.
type FlushListener = (event: string, data: { type: string }) => void;
interface Player {
  config: object;
  mainForwardBufferInfo: { end: number; nextStart?: number } | null;
  trigger(event: "hlsBufferFlushing", data: { startOffset: number; endOffset: number; type: string }): unknown;
  on(event: "hlsBufferFlushed", listener: FlushListener): void;
  off(event: "hlsBufferFlushed", listener: FlushListener): void;
}
export interface DefaultConfig {
  bufferController: new (player: Player, ...rest: unknown[]) => object;
}
export interface Fragment {
  type: string;
  sn: number | "initSegment";
  start: number;
  duration: number;
}

const playersByConfig = new WeakMap<object, Player>();
const extendedControllers = new WeakSet<object>();

/** Makes later players known to `flushLaterVideo`. A loader gets only a player's configuration, unlike a controller. */
export function trackPlayers(defaults: DefaultConfig): void {
  if (extendedControllers.has(defaults.bufferController)) return;
  defaults.bufferController = class extends defaults.bufferController {
    constructor(player: Player, ...rest: unknown[]) {
      super(player, ...rest);
      playersByConfig.set(player.config, player);
    }
  };
  extendedControllers.add(defaults.bufferController);
}

/**
 * Removes the video after `fragment` from the player that has `config`. Pass the fragment's data to the player only
 * afterwards: at the end of a flush, hls.js discards its record of a fragment that it is appending.
 */
export async function flushLaterVideo(config: object, fragment: Fragment): Promise<void> {
  const player = playersByConfig.get(config);
  if (player === undefined || fragment.type !== "main" || fragment.sn === "initSegment") return;
  const startOffset = fragment.start + fragment.duration;
  const buffer = player.mainForwardBufferInfo;
  if (buffer === null || (buffer.end <= startOffset && buffer.nextStart === undefined)) return;
  await new Promise<void>((resolve) => {
    const handleFlush: FlushListener = (_event, { type }) => {
      if (type !== "video") return;
      player.off("hlsBufferFlushed", handleFlush);
      resolve();
    };
    player.on("hlsBufferFlushed", handleFlush);
    player.trigger("hlsBufferFlushing", { startOffset, endOffset: Infinity, type: "video" });
  });
}
