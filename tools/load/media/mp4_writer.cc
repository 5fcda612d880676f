#include "tools/load/media/mp4_writer.h"

#include <functional>

#include "media/mp4/box.h"
#include "tools/load/media/generated_samples.h"

namespace stripecast {
namespace {

constexpr uint32_t kVideoTimescale = 90'000;
constexpr uint32_t kKeyframeFlags = 0x02000000;
constexpr uint32_t kDependentFrameFlags = 0x01010000;
constexpr uint32_t kFixedPointOne = 0x10000;

uint64_t ConvertToTicks(const TrackLayout& layout, GeneratedTrack track, Duration time) {
  return time * (layout.IsVideo(track) ? kVideoTimescale : kGeneratedSampleRate) / 1s;
}

// Writes boxes whose fields are 32-bit words. The first word of a full box is its version and flags.
class WordWriter : public BoxWriter {
 public:
  void WriteWords(std::initializer_list<uint64_t> words) {
    for (const uint64_t word : words) WriteInteger(word, 4);
  }
  void WriteBox(std::string_view type, std::initializer_list<uint64_t> words,
                const std::function<void()>& write_rest = nullptr) {
    BeginBox(type);
    WriteWords(words);
    if (write_rest) write_rest();
    EndBox();
  }
  void WriteText(std::string_view text) { WriteBytes(AsBytes(text)); }
  void WriteMatrix() { WriteWords({kFixedPointOne, 0, 0, 0, kFixedPointOne, 0, 0, 0, 0x40000000}); }
};

void WriteVideoEntry(uint32_t width, WordWriter& writer) {
  constexpr uint32_t kResolution = 72 * kFixedPointOne;
  writer.WriteBox("avc1", {0, 1, 0, 0, 0, 0, (width << 16) | kGeneratedHeight, kResolution, kResolution, 0}, [&] {
    writer.WriteInteger(1, 2);                                // frame_count.
    writer.WriteWords({0, 0, 0, 0, 0, 0, 0, 0, 0x0018ffff});  // compressorname, depth.
    writer.WriteBox("avcC", {}, [&] { writer.WriteText(WriteAvcConfiguration(width)); });
  });
}

void WriteAudioEntry(WordWriter& writer) {
  using namespace std::string_view_literals;
  // AAC-LC with one channel, at kGeneratedSampleRate and 128 kbit/s.
  constexpr auto kDescriptors =
      "\x03\x19\0\0\0"
      "\x04\x11\x40\x15\0\0\0\0\x01\xf4\0\0\x01\xf4\0"
      "\x05\x02\x11\x08"
      "\x06\x01\x02"sv;
  writer.WriteBox("mp4a", {0, 1, 0, 0, 0x00010010, 0, uint64_t{kGeneratedSampleRate} * kFixedPointOne},
                  [&] { writer.WriteBox("esds", {0}, [&] { writer.WriteText(kDescriptors); }); });
}

void WriteMediaInformation(const TrackLayout& layout, GeneratedTrack track, WordWriter& writer) {
  layout.IsVideo(track) ? writer.WriteBox("vmhd", {1, 0, 0}) : writer.WriteBox("smhd", {0, 0});
  writer.WriteBox("dinf", {}, [&] { writer.WriteBox("dref", {0, 1}, [&] { writer.WriteBox("url ", {1}); }); });
  writer.WriteBox("stbl", {}, [&] {
    writer.WriteBox("stsd", {0, 1}, [&] {
      layout.IsVideo(track) ? WriteVideoEntry(layout.GetWidth(track), writer) : WriteAudioEntry(writer);
    });
    for (const char* type : {"stts", "stsc", "stco"}) writer.WriteBox(type, {0, 0});
    writer.WriteBox("stsz", {0, 0, 0});
  });
}

void WriteTrack(const TrackLayout& layout, GeneratedTrack track, uint32_t track_id, WordWriter& writer) {
  const bool is_video = layout.IsVideo(track);
  // Audio tracks are in one alternate group and have full volume. The first of them is enabled.
  const uint32_t flags = track <= layout.rendition_count() ? 3 : 2;
  writer.WriteBox("tkhd", {flags, 0, 0, track_id, 0, 0, 0, 0, is_video ? 0U : 1U, is_video ? 0U : 0x01000000U}, [&] {
    writer.WriteMatrix();
    writer.WriteWords({is_video ? layout.GetWidth(track) << 16 : 0, is_video ? kGeneratedHeight << 16 : 0});
  });
  uint64_t language = 0;
  for (const char letter : is_video ? "und" : layout.GetLanguage(track)) language = (language << 5) | (letter - 0x60);
  writer.WriteBox("mdia", {}, [&] {
    writer.WriteBox("mdhd", {0, 0, 0, ConvertToTicks(layout, track, 1s), 0, language << 16});
    writer.WriteBox("hdlr", {0, 0}, [&] { writer.WriteText((is_video ? "vide" : "soun") + std::string(13, '\0')); });
    writer.WriteBox("minf", {}, [&] { WriteMediaInformation(layout, track, writer); });
  });
}

}  // namespace

std::string WriteGeneratedInitSegment(const TrackLayout& layout, std::span<const GeneratedTrack> tracks) {
  WordWriter writer;
  writer.WriteBox("ftyp", {}, [&] { writer.WriteText("iso6" + std::string(4, '\0') + "iso6mp41"); });
  writer.WriteBox("moov", {}, [&] {
    writer.WriteBox("mvhd", {0, 0, 0, 1000, 0, kFixedPointOne, 0x01000000, 0, 0}, [&] {
      writer.WriteMatrix();
      writer.WriteWords({0, 0, 0, 0, 0, 0, tracks.size() + 1});
    });
    for (uint32_t id = 1; id <= tracks.size(); ++id) {
      writer.WriteBox("trak", {}, [&] { WriteTrack(layout, tracks[id - 1], id, writer); });
    }
    writer.WriteBox("mvex", {}, [&] {
      for (uint32_t id = 1; id <= tracks.size(); ++id) writer.WriteBox("trex", {0, id, 1, 0, 0, 0});
    });
  });
  return writer.bytes();
}

std::string WriteGeneratedFragment(const GeneratedTitle& title, std::span<const GeneratedTrack> tracks,
                                   UnitIndex unit) {
  constexpr uint32_t kBaseIsMoofWithDurationAndFlags = 0x20028;
  constexpr uint32_t kHasOffsetFirstFlagsAndSizes = 0x205;
  WordWriter writer;
  std::vector<std::pair<size_t, std::string>> runs;  // The offset of each `data_offset` field, and its samples.
  const auto write_track_fragment = [&](GeneratedTrack track) {
    GeneratedSamples samples = GenerateSamples(title, track, unit);
    const SampleProperties& first = samples.properties.front();
    writer.WriteBox(
        "tfhd", {kBaseIsMoofWithDurationAndFlags, runs.size() + 1, ConvertToTicks(title.layout, track, first.duration),
                 samples.properties.back().is_keyframe ? kKeyframeFlags : kDependentFrameFlags});
    writer.WriteBox("tfdt", {1 << 24},
                    [&] { writer.WriteInteger(ConvertToTicks(title.layout, track, first.presentation_time), 8); });
    writer.WriteBox("trun", {kHasOffsetFirstFlagsAndSizes, samples.properties.size()}, [&] {
      runs.emplace_back(writer.size(), std::move(samples.data));
      writer.WriteWords({0, kKeyframeFlags});
      for (const SampleProperties& sample : samples.properties) writer.WriteWords({sample.length});
    });
  };
  writer.WriteBox("moof", {}, [&] {
    writer.WriteBox("mfhd", {0, unit + 1});
    for (const GeneratedTrack track : tracks) writer.WriteBox("traf", {}, [&] { write_track_fragment(track); });
  });
  size_t length = writer.size() + 8;
  for (const auto& [field_offset, data] : runs) {
    writer.OverwriteUint32(field_offset, length);
    length += data.size();
  }
  writer.WriteWords({length - writer.size()});
  std::string fragment = writer.bytes() + "mdat";
  fragment.reserve(length);
  for (const auto& [field_offset, data] : runs) fragment += data;
  return fragment;
}

}  // namespace stripecast
