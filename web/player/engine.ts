import type * as DashModule from "dashjs";
import type HlsClass from "hls.js";

// index.html loads both libraries as classic scripts.
declare const Hls: typeof HlsClass;
declare const dashjs: typeof DashModule;

/** A library requests the next segment when it holds less than this, so segments of up to 2.25 s fit in 6 s. */
const BUFFER_TARGET_SECONDS = 3.75;

export interface Menu {
  labels: string[];
  selectedIndex: number;
  selectItem(index: number): void;
}

export interface EngineOptions {
  video: HTMLVideoElement;
  playbackUrl: URL;
  startSeconds: number;
  onMenus: (menus: Record<"audio" | "subtitles" | "quality", Menu>) => void;
  onError: (error: Error) => void;
}

/** Attaches a streaming library to the video element, and returns the function that detaches it. */
export type Engine = (options: EngineOptions) => () => void;

function formatQualityLabels(levels: { height: number }[]): string[] {
  return ["Auto", ...(levels.length > 1 ? levels.map((level) => `${String(level.height)}p`) : [])];
}

/** For browsers without Media Source Extensions, such as Safari on older iPhones. */
const attachNativeHls: Engine = ({ video, playbackUrl, startSeconds }) => {
  video.src = new URL(`master.m3u8#t=${String(startSeconds)}`, playbackUrl).href;
  return () => {
    video.removeAttribute("src");
    video.load();
  };
};

export const attachHls: Engine = (options) => {
  if (!Hls.isSupported()) return attachNativeHls(options);
  const hls = new Hls({
    startPosition: options.startSeconds,
    maxBufferLength: BUFFER_TARGET_SECONDS,
    maxMaxBufferLength: BUFFER_TARGET_SECONDS,
    backBufferLength: 30,
  });
  hls.once(Hls.Events.FRAG_BUFFERED, () => {
    // hls.js skips to a late first keyframe only while playing. If the browser refuses, the viewer presses Play.
    options.video.play().catch(() => undefined);
    options.onMenus({
      audio: {
        labels: hls.audioTracks.map((track) => track.name),
        selectedIndex: hls.audioTrack,
        selectItem: (index) => (hls.nextAudioTrack = index),
      },
      subtitles: {
        labels: ["Off", ...hls.subtitleTracks.map((track) => track.name)],
        selectedIndex: hls.subtitleTrack + 1,
        selectItem: (index) => (hls.subtitleTrack = index - 1),
      },
      quality: {
        labels: formatQualityLabels(hls.levels),
        selectedIndex: 0,
        selectItem: (index) => (hls.loadLevel = index - 1),
      },
    });
  });
  hls.on(Hls.Events.ERROR, (_event, data) => {
    if (data.fatal) options.onError(data.error);
  });
  hls.loadSource(new URL("master.m3u8", options.playbackUrl).href);
  hls.attachMedia(options.video);
  return () => {
    hls.destroy();
  };
};

export const attachDash: Engine = (options) => {
  const player = dashjs.MediaPlayer().create();
  player.updateSettings({
    streaming: {
      buffer: {
        bufferTimeDefault: BUFFER_TARGET_SECONDS,
        bufferTimeAtTopQuality: BUFFER_TARGET_SECONDS,
        bufferTimeAtTopQualityLongForm: BUFFER_TARGET_SECONDS,
      },
      text: { defaultEnabled: false },
      trackSwitchMode: { audio: "neverReplace" },
    },
  });
  player.on("streamInitialized", () => {
    const audioTracks = player.getTracksFor("audio");
    const getLabel = (track: DashModule.MediaInfo): string => track.labels[0].text;
    options.onMenus({
      audio: {
        labels: audioTracks.map(getLabel),
        selectedIndex: audioTracks.findIndex((track) => track.index === player.getCurrentTrackFor("audio")?.index),
        selectItem: (index) => {
          player.setCurrentTrack(audioTracks[index]);
        },
      },
      subtitles: {
        labels: ["Off", ...player.getTracksFor("text").map(getLabel)],
        selectedIndex: 0,
        selectItem: (index) => {
          player.setTextTrack(index - 1);
        },
      },
      quality: {
        labels: formatQualityLabels(player.getRepresentationsByType("video")),
        selectedIndex: 0,
        selectItem: (index) => {
          player.updateSettings({ streaming: { abr: { autoSwitchBitrate: { video: index === 0 } } } });
          if (index > 0) player.setRepresentationForTypeByIndex("video", index - 1);
        },
      },
    });
  });
  player.on("error", (event: DashModule.ErrorEvent) => {
    options.onError(new Error(typeof event.error === "string" ? event.error : event.error.message));
  });
  player.initialize(options.video, new URL("manifest.mpd", options.playbackUrl).href, true, options.startSeconds);
  return () => {
    player.destroy();
  };
};
