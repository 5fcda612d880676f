import type { default as HlsClass, MediaPlaylist } from "hls.js";
import { createHlsLoader } from "../loader/index.js";
import { extendBufferAtGaps, measureForwardBuffer } from "./buffer_target.js";
import { BACK_BUFFER_SECONDS, BUFFER_TARGET_SECONDS, type Engine, type EngineOptions } from "./engine.js";
import { UnsupportedMediaError } from "./failures.js";
import { applyChoice, applySubtitles, describeQualities, describeTrack, type Menu, OFF_ITEM } from "./menus.js";
import { QualityLock } from "./quality_lock.js";

declare const Hls: typeof HlsClass; // index.html loads the library as a classic script.

/** Uses the element's text tracks, which include embedded captions and follow the browser's own menu. */
function getSubtitleMenu(video: HTMLVideoElement, playlists: MediaPlaylist[] = []): Menu {
  // hls.js adds track elements. Any other track is left over from dash.js, which cannot remove it.
  const allTracks = Hls.isSupported()
    ? [...video.querySelectorAll("track")].map(({ track }) => track)
    : [...video.textTracks];
  const tracks = allTracks.filter((track) => ["subtitles", "captions"].includes(track.kind));
  const items = tracks.map((track) => {
    const playlist = playlists.find(({ name }) => name === track.label);
    return { ...describeTrack(track.label, track.language), isDefault: playlist?.default, isForced: playlist?.forced };
  });
  return {
    items: [OFF_ITEM, ...items],
    selectedIndex: tracks.findIndex((track) => track.mode === "showing") + 1,
    selectItem: (index) => {
      for (const track of tracks) track.mode = track === tracks[index - 1] ? "showing" : "disabled";
    },
  };
}

/** For browsers without Media Source Extensions, such as Safari on older iPhones. */
const attachNativeHls: Engine = ({ video, playback, startSeconds, choices, signal }) => {
  // The loader adds no pre-roll here, and from inside a long GOP, the browser may skip to the next keyframe.
  const gop = playback.info.long_gops.find(({ start_s, end_s }) => start_s <= startSeconds && startSeconds < end_s);
  video.src = `${playback.hlsUrl}#t=${String(gop?.start_s ?? startSeconds)}`;
  video.addEventListener("loadeddata", () => applyChoice(getSubtitleMenu(video), choices.subtitles), { signal });
  signal.addEventListener("abort", () => {
    video.removeAttribute("src");
    video.load();
  });
  return () => ({ subtitles: getSubtitleMenu(video) });
};

function getMenus(hls: HlsClass, { video }: EngineOptions, qualityLock: QualityLock): Record<string, Menu> {
  return {
    audio: {
      items: hls.audioTracks.map((track) => describeTrack(track.name, track.lang ?? "")),
      selectedIndex: hls.audioTrack,
      selectItem: (index) => (hls.nextAudioTrack = index),
    },
    subtitles: getSubtitleMenu(video, hls.subtitleTracks),
    quality: {
      items: describeQualities(hls.levels, qualityLock.isAutomatic() ? video.videoHeight : 0),
      selectedIndex: qualityLock.isAutomatic() ? 0 : hls.manualLevel + 1,
      selectItem: (index) => (hls.loadLevel = index - 1),
    },
  };
}

export const attachHls: Engine = (options) => {
  const { video, choices, signal } = options;
  if (!Hls.isSupported()) return attachNativeHls(options);
  const hls = new Hls({
    loader: createHlsLoader(options.playback, Hls),
    autoStartLoad: false,
    audioPreference: choices.audio === undefined ? undefined : { name: choices.audio },
    maxBufferLength: BUFFER_TARGET_SECONDS,
    maxMaxBufferLength: BUFFER_TARGET_SECONDS,
    // After a change of the audio track, the next segment must be appended within this time; the default is 0.25 s.
    nextAudioTrackBufferFlushForwardOffset: 1,
    backBufferLength: BACK_BUFFER_SECONDS,
  });
  const qualityLock = new QualityLock(options.playback.info.long_gops, {
    isAutomatic: () => hls.autoLevelEnabled,
    setAutomatic: (isAutomatic) => (hls.loadLevel = isAutomatic ? -1 : hls.loadLevel),
  });
  video.addEventListener("loadeddata", () => applySubtitles(getMenus(hls, options, qualityLock), choices), { signal });
  hls.once(Hls.Events.MANIFEST_PARSED, () => {
    applyChoice(getMenus(hls, options, qualityLock).quality, choices.quality);
    if (!hls.autoLevelEnabled) hls.startLevel = hls.manualLevel;
    hls.startLoad(options.startSeconds);
  });
  // hls.js corrects the playlist with composition times, but ignores the edit list that removes the delay of B-frames. It
  // would then request the segment before a keyframe after that keyframe's own. The playlist has decode times.
  hls.on(Hls.Events.BUFFER_APPENDING, (_event, { frag }) => {
    const times = frag.elementaryStreams.video;
    if (times === null) return;
    Object.assign(times, { startPTS: times.startDTS, endPTS: times.startDTS + frag.duration });
    qualityLock.handleSegment(frag.end);
  });
  let trackRanges: TimeRanges[] = [];
  hls.on(Hls.Events.BUFFER_APPENDED, (_event, data) => (trackRanges = Object.values(data.timeRanges)));
  extendBufferAtGaps(
    options,
    () => trackRanges.map((ranges) => measureForwardBuffer(ranges, video.currentTime)),
    (seconds) => (hls.config.maxBufferLength = hls.config.maxMaxBufferLength = seconds),
  );
  const startVideo = (): void => {
    // hls.js skips to a late first keyframe only while playing. If the browser refuses, the viewer presses Play.
    if (video.autoplay) video.play().catch(() => undefined);
  };
  hls.once(Hls.Events.FRAG_BUFFERED, () => {
    // If playback starts before the metadata has loaded, Chromium counts everything before the start position as played.
    if (video.readyState >= HTMLMediaElement.HAVE_METADATA) startVideo();
    else video.addEventListener("loadedmetadata", startVideo, { once: true, signal });
  });
  hls.on(Hls.Events.ERROR, (_event, data) => {
    const isUnsupported = data.details === Hls.ErrorDetails.MANIFEST_INCOMPATIBLE_CODECS_ERROR;
    if (data.response?.code !== undefined) options.onErrorStatus(data.response.code);
    if (data.fatal) options.onError(isUnsupported ? new UnsupportedMediaError() : data.error);
  });
  hls.loadSource(options.playback.hlsUrl);
  hls.attachMedia(video);
  signal.addEventListener("abort", () => hls.destroy());
  return () => getMenus(hls, options, qualityLock);
};
