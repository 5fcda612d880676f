import type * as DashModule from "dashjs";
import { attachDashLoader } from "../loader/index.js";
import { extendBufferAtGaps, measureForwardBuffer } from "./buffer_target.js";
import { extendCompleteVideo, extendLastVideoSegments, type TimedManifest } from "./dash_audio_tail.js";
import { BACK_BUFFER_SECONDS, BUFFER_TARGET_SECONDS, type Engine } from "./engine.js";
import { UnsupportedMediaError } from "./failures.js";
import {
  applySubtitles,
  type Choices,
  describeQualities,
  describeTrack,
  type Menu,
  type MenuItem,
  OFF_ITEM,
} from "./menus.js";
import { QualityLock } from "./quality_lock.js";

declare const dashjs: typeof DashModule; // index.html loads the library as a classic script.

/** Less than this remains of the video when it has run out together with the audio. */
const MIN_VIDEO_LEAD_SECONDS = 0.25;
/** How long the previous audio track may continue after a choice. Segments of 2 s fill the buffer to at most 6 s. */
const MAX_AUDIO_SWITCH_SECONDS = 6.5;
const FAST_PRUNING_INTERVAL_SECONDS = 0.2;

function describeMediaInfo(track: DashModule.MediaInfo): MenuItem {
  const hasRole = (role: string): boolean | undefined => track.roles?.some(({ value }) => value === role);
  const item = describeTrack(track.labels.at(0)?.text ?? String(track.id), track.lang ?? "");
  return { ...item, isDefault: hasRole("main"), isForced: hasRole("forced-subtitle") };
}

function setAutomaticQuality(player: DashModule.MediaPlayerClass, isAutomatic: boolean): void {
  player.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: isAutomatic } } } });
}

/** Replacing the buffered audio interrupts the film, so that is done only if long segments have filled the buffer. */
function selectAudioTrack(
  player: DashModule.MediaPlayerClass,
  video: HTMLVideoElement,
  track: DashModule.MediaInfo,
): void {
  const isBufferLong = measureForwardBuffer(video.buffered, video.currentTime) > MAX_AUDIO_SWITCH_SECONDS;
  player.updateSettings({ streaming: { trackSwitchMode: { audio: isBufferLong ? "alwaysReplace" : "neverReplace" } } });
  player.setCurrentTrack(track);
}

function getMenus(
  player: DashModule.MediaPlayerClass,
  video: HTMLVideoElement,
  qualityLock: QualityLock,
): Record<string, Menu> {
  const audioTracks = player.getTracksFor("audio");
  const representations = player.getRepresentationsByType("video");
  const levels = representations.map(({ height, bandwidth }) => ({ height, bitrate: bandwidth }));
  const isAuto = qualityLock.isAutomatic();
  const representationId = player.getCurrentRepresentationForType("video")?.id;
  return {
    audio: {
      items: audioTracks.map(describeMediaInfo),
      selectedIndex: audioTracks.findIndex((track) => track.index === player.getCurrentTrackFor("audio")?.index),
      selectItem: (index) => selectAudioTrack(player, video, audioTracks[index]),
    },
    subtitles: {
      items: [OFF_ITEM, ...player.getTracksFor("text").map(describeMediaInfo)],
      selectedIndex: player.getCurrentTextTrackIndex() + 1,
      selectItem: (index) => player.setTextTrack(index - 1),
    },
    quality: {
      items: describeQualities(levels, isAuto ? video.videoHeight : 0),
      selectedIndex: isAuto ? 0 : representations.findIndex(({ id }) => id === representationId) + 1,
      selectItem: (index) => {
        setAutomaticQuality(player, index === 0);
        if (index > 0) player.setRepresentationForTypeByIndex("video", index - 1);
      },
    },
  };
}

interface ParsedManifest {
  Period: {
    AdaptationSet: {
      contentType: string;
      Label?: { __text: string }[];
      Representation: { height: number; bandwidth: number }[];
    }[];
  }[];
}

/** The menus exist only after the first segments have been requested. */
function setInitialChoices(player: DashModule.MediaPlayerClass, manifest: ParsedManifest, choices: Choices): void {
  const sets = manifest.Period[0].AdaptationSet;
  const index = sets.findIndex((set) => set.contentType === "audio" && set.Label?.[0].__text === choices.audio);
  if (index >= 0) player.setInitialMediaSettingsFor("audio", { index });
  const levels = (sets.find((set) => set.contentType === "video")?.Representation ?? [])
    .map(({ height, bandwidth }) => ({ height, bitrate: bandwidth }))
    .sort((left, right) => left.bitrate - right.bitrate);
  const itemIndex = describeQualities(levels, 0).findIndex((item) => item.key === choices.quality);
  if (itemIndex <= 0) return;
  const initialBitrate = { video: Math.ceil(levels[itemIndex - 1].bitrate / 1000) };
  player.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: false }, initialBitrate } } });
}

function describeBufferTarget(seconds: number): Record<string, number> {
  return { bufferTimeDefault: seconds, bufferTimeAtTopQuality: seconds, bufferTimeAtTopQualityLongForm: seconds };
}

/** The audio's target follows the video's buffer. */
function measureVideoBuffer(player: DashModule.MediaPlayerClass): number {
  const seconds = player.getDashMetrics().getCurrentBufferLevel("video");
  return seconds > MIN_VIDEO_LEAD_SECONDS ? seconds : 0;
}

export const attachDash: Engine = (options) => {
  const { video, playback, startSeconds, choices, signal, onError } = options;
  const player = dashjs.MediaPlayer().create();
  attachDashLoader(playback, player);
  player.updateSettings({
    streaming: {
      buffer: {
        bufferToKeep: BACK_BUFFER_SECONDS,
        // With B-frames, a frame after a still picture has that picture's duration, and can seem to outlast the film.
        useAppendWindow: false,
        ...describeBufferTarget(BUFFER_TARGET_SECONDS),
      },
      scheduling: { defaultTimeout: 100 },
      lastMediaSettingsCachingInfo: { enabled: false },
      text: { defaultEnabled: false },
      trackSwitchMode: { audio: "neverReplace" },
    },
  });
  player.on("manifestLoaded", ({ data }: DashModule.ManifestLoadedEvent) => {
    setInitialChoices(player, data as ParsedManifest, choices);
    extendLastVideoSegments(data as TimedManifest);
  });
  const qualityLock = new QualityLock(playback.info.long_gops, {
    isAutomatic: () => player.getSettings().streaming?.abr?.autoSwitchBitrate?.video === true,
    setAutomatic: (isAutomatic) => setAutomaticQuality(player, isAutomatic),
  });
  let targetSeconds = BUFFER_TARGET_SECONDS;
  // dash.js adds a segment's duration to its buffer before it compares that with the target.
  const setTarget = (seconds: number): void => {
    targetSeconds = seconds;
    const segmentSeconds = player.getCurrentRepresentationForType("video")?.segmentDuration || 0;
    player.updateSettings({ streaming: { buffer: describeBufferTarget(seconds + segmentSeconds) } });
  };
  player.on("fragmentLoadingCompleted", ({ request }: DashModule.FragmentLoadingCompletedEvent) => {
    if (request.mediaType !== "video" || request.type !== "MediaSegment") return;
    qualityLock.handleSegment(request.startTime + request.duration);
    setTarget(targetSeconds);
  });
  extendBufferAtGaps(options, () => [measureVideoBuffer(player)], setTarget);
  // At each pruning, dash.js adds the cues of twice that interval divided by the rate, which at a high rate are too few.
  const shortenPruningInterval = (): void => {
    if (video.playbackRate < Math.SQRT2) return;
    player.updateSettings({ streaming: { buffer: { bufferPruningInterval: FAST_PRUNING_INTERVAL_SECONDS } } });
  };
  for (const type of ["loadedmetadata", "ratechange"]) video.addEventListener(type, shortenPruningInterval, { signal });
  // dash.js does not follow the browser's own subtitle menu.
  const selectShowingTrack = (): void => {
    const label = [...video.textTracks].find((track) => track.mode === "showing")?.label;
    player.setTextTrack(player.getTracksFor("text").findIndex((track) => String(track.id) === label));
  };
  const initializeSubtitles = (): void => {
    applySubtitles(getMenus(player, video, qualityLock), choices);
    video.textTracks.addEventListener("change", selectShowingTrack, { signal });
  };
  video.addEventListener("loadeddata", initializeSubtitles, { signal });
  player.addResponseInterceptor((response) => {
    if (response.status !== undefined && response.status >= 400) options.onErrorStatus(response.status);
    return Promise.resolve(response);
  });
  player.on("error", ({ error }: DashModule.ErrorEvent) => {
    const isUnsupported =
      typeof error !== "string" && error.code === dashjs.MediaPlayer.errors.MANIFEST_ERROR_ID_NOSTREAMS_CODE;
    onError(isUnsupported ? new UnsupportedMediaError() : new Error("dash.js has failed", { cause: error }));
  });
  player.initialize(video, playback.dashUrl, video.autoplay, startSeconds);
  extendCompleteVideo(player, options);
  signal.addEventListener("abort", () => {
    player.destroy();
    for (const track of video.textTracks) track.mode = "disabled";
  });
  return () => getMenus(player, video, qualityLock);
};
