#pragma once

#include <map>
#include <set>

#include "media/codecs/aac_extension.h"
#include "media/demux/header_muxer.h"

// AAC in a broadcast or a package can change its format, while players fix that of an MP4 track at its start.
namespace stripecast {

constexpr int kAacFrameSize = 1024;
// Of HE-AAC, which decodes to twice this rate.
constexpr int kMaxUsualCoreRate = 24000;

// An AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1), with the program configuration element (PCE) if it has one.
class AacFormat {
 public:
  explicit AacFormat(ByteSpan configuration = {});
  // `format` is one of ReadAdtsFormat.
  static AacFormat FromAdtsFormat(uint16_t format);

  [[nodiscard]] const std::string& configuration() const { return configuration_; }
  // What the configuration states; the frames may have more. See aac_extension.h for all three.
  [[nodiscard]] AacExtension GetExtension() const { return SplitAacConfiguration(AsBytes(configuration_)).extension; }
  [[nodiscard]] AacFormat GetCore() const;
  [[nodiscard]] AacFormat AddExtension(AacExtension extension) const;
  // Of the core, to which kAacFrameSize refers. 0 if the format has no standard rate.
  [[nodiscard]] int GetSampleRate() const;
  // From 1 to 7, or 0 if a PCE defines the layout.
  [[nodiscard]] int GetChannelConfiguration() const;
  // Of the decoded audio.
  [[nodiscard]] int CountChannels() const;
  // Absent if an ADTS header cannot state the format.
  [[nodiscard]] std::optional<uint16_t> GetAdtsFormat() const;
  // Returns whether a track in this format may have the AAC-LC frames of libavcodec's encoder.
  [[nodiscard]] bool IsEncodable() const;

  auto operator<=>(const AacFormat&) const = default;

 private:
  [[nodiscard]] uint16_t ReadFields() const;

  std::string configuration_;
};

bool StartsWithPce(ByteSpan frame);

// Follows the format of one stream.
class AacFormatTracker {
 public:
  // `configuration` is that of the container, or empty for ADTS.
  explicit AacFormatTracker(ByteSpan configuration = {}) : format_(configuration) {}

  // Both return the format of a frame, which is valid until the next call.
  const AacFormat& AddFrame(ByteSpan frame);
  const AacFormat& AddPacket(const AVPacket& packet);

 private:
  AacFormat format_;
  AacFormat pce_format_;  // The last with a PCE, which need not be in every frame.
};

// How a stream becomes a track with one format.
struct AacPlan {
  // Returns whether frames in `other` fit the track without being decoded.
  [[nodiscard]] bool IsLossless(const AacFormat& other) const;

  AacFormat format;
  bool is_upmixed = false;  // See aac_upmix.h.
  // These are not upmixed, because decoders apply parametric stereo only in a mono track.
  std::set<AacFormat> parametric_stereo_cores;
  Duration encoded_duration{};
  AacFormat longest_format = AacFormat();  // Of the source. Set if `encoded_duration` is.
  double bitrate_fraction = 1;             // Of AacTranscoder::GetBitrate.
};

// Finds the extension in the frames of one core, by decoding some of them.
class AacExtensionDetector {
 public:
  // `format` has the core of all earlier calls.
  void AddFrame(ByteSpan frame, const AacFormat& format);

  [[nodiscard]] AacExtension extension() const { return extension_; }

 private:
  AacExtension extension_ = AacExtension::kNone;
  size_t frame_count_ = 0;
  CodecPointer<AVCodecContext> decoder_;
};

// Measures how long a stream has each core. Frames with one core fit one track, if that states the highest extension of
// any of them.
class AacFormatCounter {
 public:
  void AddFrame(ByteSpan frame, const AacFormat& format);
  // Returns nullopt if the first format describes all frames. The plan keeps the frames of the format that lasts
  // longest, if libavcodec can encode the others like them. It cannot encode HE-AAC, so a stream of up to
  // `max_encoded_duration` becomes AAC-LC throughout, rather than losing the upper octave in more than a short part.
  [[nodiscard]] std::optional<AacPlan> ChoosePlan(Duration max_encoded_duration = Duration::max()) const;

 private:
  struct CoreUsage {
    Duration duration{};
    AacExtensionDetector detector;
  };

  [[nodiscard]] AacPlan PlanAround(const AacFormat& core, const AacFormat& longest_format) const;

  std::map<AacFormat, CoreUsage> cores_;
  AacFormat first_format_;
  AacFormat last_core_;
};

// Changes the stream and the first packet of `track`, so that a movie header declares `format`.
void DeclareAacFormat(const AacFormat& format, HeaderTrack& track);

}  // namespace stripecast
