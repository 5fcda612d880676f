// Usage: node viewers.js HLS_URL VIEWER_COUNT
// Plays a title's first variant and first audio track through the loader, in real time, with a buffer of 6 s and without
// a browser. Succeeds if every viewer got the gateway's bytes without a stall. scripts/demo runs it.
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { openPlayback } from "../dist/index.js";

const BUFFER_TARGET_SECONDS = 4;
const START_INTERVAL_MS = 250;
const [signedUrl, viewerCount] = process.argv.slice(2);

/** As much of a video element as the loader reads. */
class SimulatedVideo extends EventTarget {
  HAVE_NOTHING = 0;
  HAVE_CURRENT_DATA = 2;
  HAVE_FUTURE_DATA = 3;
  readyState = 0;
  playbackRate = 1;
  startMs = null;

  get currentTime() {
    return this.startMs === null ? 0 : (performance.now() - this.startMs) / 1000;
  }

  play() {
    Object.assign(this, { startMs: performance.now(), readyState: this.HAVE_FUTURE_DATA });
    this.dispatchEvent(new Event("loadeddata"));
  }
}

/** Returns the segments of both tracks in the order of their start times. */
async function listSegments(masterUrl, loadFile) {
  const loadText = async (url) => new TextDecoder().decode(await loadFile(url));
  const master = await loadText(masterUrl);
  const segments = [];
  for (const pattern of [/^([^#].+)$/m, /TYPE=AUDIO.*URI="(.+?)"/]) {
    const playlistUrl = new URL(pattern.exec(master)[1], masterUrl).href;
    let startSeconds = 0;
    for (const [, duration, name] of (await loadText(playlistUrl)).matchAll(/#EXTINF:([\d.]+),\n(.+)/g)) {
      segments.push({ url: new URL(name, playlistUrl).href, startSeconds });
      startSeconds += Number(duration);
    }
  }
  return segments.sort((first, second) => first.startSeconds - second.startSeconds);
}

async function hashGatewaySegments() {
  const loadFile = async (url) => (await fetch(url)).arrayBuffer();
  const hash = createHash("sha256");
  for (const { url } of await listSegments(signedUrl, loadFile)) hash.update(new Uint8Array(await loadFile(url)));
  return hash.digest("hex");
}

async function playTitle(index) {
  await sleep(index * START_INTERVAL_MS);
  const video = new SimulatedVideo();
  const playback = await openPlayback(signedUrl, { video });
  const loadFile = (url) => playback.loadFile(url, playback.signal);
  const hash = createHash("sha256");
  let stallCount = 0;
  for (const { url, startSeconds } of await listSegments(playback.hlsUrl, loadFile)) {
    if (startSeconds > 0 && video.startMs === null) video.play();
    await sleep(1000 * Math.max(0, startSeconds - BUFFER_TARGET_SECONDS - video.currentTime));
    hash.update(new Uint8Array(await loadFile(url)));
    if (video.currentTime > startSeconds) ++stallCount;
  }
  await playback.close();
  return { digest: hash.digest("hex"), stallCount };
}

const results = await Promise.all(Array.from({ length: Number(viewerCount) }, (_, index) => playTitle(index)));
const expectedDigest = await hashGatewaySegments();
const exactCount = results.filter(({ digest }) => digest === expectedDigest).length;
const stallCount = results.reduce((sum, result) => sum + result.stallCount, 0);
console.log(`== ${exactCount} of ${viewerCount} viewers with the loader played every byte, with ${stallCount} stalls`);
process.exitCode = exactCount === results.length && stallCount === 0 ? 0 : 1;
