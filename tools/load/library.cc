#include "tools/load/library.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "cli/config/files.h"
#include "tools/load/media/generated_samples.h"
#include "tools/load/random.h"
#include "tools/load/threads.h"

namespace stripecast {
namespace {

constexpr double kMinLengthRatio = 0.25;
constexpr double kSceneSigma = 0.3;
constexpr double kUnitSigma = 0.2;
constexpr uint32_t kMacroblockWidth = 16;

class GeneratedSource final : public UnitSource {
 public:
  explicit GeneratedSource(const GeneratedTitle& title) : title_(title) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (next_unit_ == title_.unit_count) return std::nullopt;
    return SourceUnit{title_.GenerateUnit(next_unit_++), kGeneratedUnitDuration};
  }
  SourceSummary GetSummary() override { return {}; }
  [[nodiscard]] uint64_t EstimateLength() const override {
    return static_cast<uint64_t>(title_.unit_count * title_.mean_unit_length);
  }

 private:
  GeneratedTitle title_;
  UnitIndex next_unit_ = 0;
};

// Returns a value with mean 1 and maximum `peak_ratio`. It is uniform unless that would go below kMinLengthRatio.
double GenerateLengthRatio(double peak_ratio, LoadRandom& random) {
  const double minimum = std::max(2 - peak_ratio, kMinLengthRatio);
  const double exponent = std::max(1.0, (peak_ratio - 1) / (1 - kMinLengthRatio));
  return std::lerp(minimum, peak_ratio, std::pow(random.GenerateUniform(), exponent));
}

// Each unit begins a scene with a fixed probability, so the scenes have geometric durations.
double GenerateSceneLevel(const GeneratedTitle& title, UnitIndex unit) {
  for (;; --unit) {
    LoadRandom random(MixHash(title.seed + 1, unit));
    if (random.GenerateUniform() * title.mean_scene_s < ToSeconds(kGeneratedUnitDuration) || unit == 0) {
      return random.GenerateLogNormal(kSceneSigma);
    }
  }
}

void AppendInteger(std::string& output, std::integral auto value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

TrackLayout ParseLayout(const nlohmann::json& scenario) {
  const nlohmann::json& library = scenario.at("library");
  const nlohmann::json players = scenario.at("viewers").value("players", nlohmann::json::object());
  const bool has_http_players = players.value("http_tuned", 0.0) + players.value("http_default", 0.0) > 0;
  TrackLayout layout = {.is_mp4 = has_http_players || library.contains("layout") || library.contains("ladder") ||
                                  library.contains("audio_tracks"),
                        .audio_track_count = library.value("audio_tracks", 0U),
                        .is_interleaved = library.value("layout", "tracks") == "interleaved"};
  for (const double share : library.value("ladder", std::vector<double>())) layout.rendition_shares.push_back(share);
  std::ranges::sort(layout.rendition_shares, std::greater());
  return layout;
}

void AppendRecords(const GeneratedTitle& title, UnitIndex unit, std::string& records) {
  const auto append_record = [&](size_t length, Checksum checksum) {
    AppendInteger(records, static_cast<uint32_t>(length));
    AppendInteger(records, checksum);
  };
  if (!title.layout.is_mp4) {
    const Buffer data = title.GenerateUnit(unit);
    return append_record(data.size(), ComputeChecksum(data.span()));
  }
  for (GeneratedTrack track = 0; track < title.layout.track_count(); ++track) {
    const SampleDigest digest = GenerateSamples(title, track, unit).ComputeDigest();
    append_record(digest.length, digest.checksum);
  }
}

}  // namespace

uint32_t TrackLayout::GetWidth(GeneratedTrack rendition) const {
  return (rendition_count() - rendition) * kMacroblockWidth;
}

// ISO 639-2 reserves the codes from "qaa" for local use, so no server replaces them with two-letter ones.
std::string TrackLayout::GetLanguage(GeneratedTrack audio_track) const {
  const uint32_t index = audio_track - rendition_count();
  return {'q', static_cast<char>('a' + (index / 26)), static_cast<char>('a' + (index % 26))};
}

std::optional<GeneratedTrack> TrackLayout::FindRendition(uint32_t width) const {
  for (GeneratedTrack track = 0; track < rendition_count(); ++track) {
    if (GetWidth(track) == width) return track;
  }
  return std::nullopt;
}

std::optional<GeneratedTrack> TrackLayout::FindAudioTrack(std::string_view language) const {
  for (GeneratedTrack track = rendition_count(); track < track_count(); ++track) {
    if (GetLanguage(track) == language) return track;
  }
  return std::nullopt;
}

std::string GeneratedTitle::GetName() const { return fmt::format("title-{:06}-{:08x}", index, seed >> 32); }

uint64_t GeneratedTitle::ComputeLength() const {
  uint64_t length = 0;
  for (UnitIndex unit = 0; unit < unit_count; ++unit) length += ComputeUnitLength(unit);
  return length;
}

size_t GeneratedTitle::ComputeUnitLength(UnitIndex unit) const {
  LoadRandom random(MixHash(~seed, unit));
  const double ratio =
      mean_scene_s > 0 ? std::min(peak_ratio, GenerateSceneLevel(*this, unit) * random.GenerateLogNormal(kUnitSigma))
                       : GenerateLengthRatio(peak_ratio, random);
  return static_cast<size_t>(std::ceil(mean_unit_length * ratio));
}

Buffer GeneratedTitle::GenerateUnit(UnitIndex unit) const {
  LoadRandom random(MixHash(seed, unit));
  const size_t length = ComputeUnitLength(unit);
  Buffer buffer = Buffer::Allocate(length + sizeof(uint64_t));
  uint8_t* const bytes = buffer.mutable_span().data();
  for (size_t offset = 0; offset < length; offset += sizeof(uint64_t)) {
    const uint64_t word = random.GenerateBits();
    std::memcpy(bytes + offset, &word, sizeof(word));
  }
  return buffer.Slice(0, length);
}

std::unique_ptr<UnitSource> GeneratedTitle::OpenSource() const { return std::make_unique<GeneratedSource>(*this); }

Library::Library(const nlohmann::json& scenario)
    : seed_(scenario.at("seed")),
      title_count_(scenario.at("library").at("titles")),
      duration_s_(scenario.at("library").at("duration_s")),
      bitrate_mbit_(scenario.at("library").at("bitrate_mbit")),
      peak_ratio_(scenario.at("library").at("vbr_peak_ratio")),
      mean_scene_s_(scenario.at("library").value("scene_s", 0.0)),
      layout_(ParseLayout(scenario)) {}

GeneratedTitle Library::GetTitle(uint32_t index) const {
  LoadRandom random(MixHash(seed_, index));
  const double unit_s = ToSeconds(kGeneratedUnitDuration);
  const double duration_s = std::lerp(duration_s_[0], duration_s_[1], random.GenerateUniform());
  const double bitrate_mbit = std::lerp(bitrate_mbit_[0], bitrate_mbit_[1], random.GenerateUniform());
  return {.index = index,
          .seed = random.GenerateBits(),
          .unit_count = static_cast<UnitIndex>(std::max(1.0, std::round(duration_s / unit_s))),
          .mean_unit_length = bitrate_mbit * 1e6 / 8 * unit_s,
          .peak_ratio = peak_ratio_,
          .mean_scene_s = mean_scene_s_,
          .layout = layout_};
}

void Library::WriteChecksums(const std::filesystem::path& path, unsigned thread_count) const {
  std::vector<std::string> records(title_count_);
  std::atomic<uint32_t> next_index = 0;
  RunOnThreads(thread_count, [&] {
    for (uint32_t index = next_index++; index < title_count_; index = next_index++) {
      const GeneratedTitle title = GetTitle(index);
      for (UnitIndex unit = 0; unit < title.unit_count; ++unit) AppendRecords(title, unit, records[index]);
    }
  });

  std::string header = "SCLIBRY2";
  uint64_t unit_count = 0;
  AppendInteger(header, kGeneratedUnitDuration.count());
  AppendInteger(header, uint64_t{title_count_});
  AppendInteger(header, uint64_t{layout_.rendition_count()});
  AppendInteger(header, uint64_t{layout_.audio_track_count});
  AppendInteger(header, unit_count);
  for (uint32_t index = 0; index < title_count_; ++index) {
    AppendInteger(header, unit_count += GetTitle(index).unit_count);
  }
  AtomicFile file(path, kPublicFileMode);
  file.Write(header);
  for (const std::string& title_records : records) file.Write(title_records);
  file.Commit();
}

}  // namespace stripecast
