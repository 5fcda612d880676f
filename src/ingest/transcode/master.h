#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "media/media_description.pb.h"

namespace stripecast {

// What an encode must know of its source file.
struct Master {
  struct Video {
    int stream_index = 0;
    // As displayed: with square pixels, and after the file's rotation.
    double width = 0;
    double height = 0;
    int frame_rate_numerator = 0;
    int frame_rate_denominator = 1;
    bool is_high_dynamic_range = false;
    bool has_wide_gamut = false;
    bool has_bt709_matrix = true;
    // FFmpeg's names of what is assumed where the file states nothing, and otherwise empty.
    std::string assumed_matrix;
    std::string assumed_primaries;
  };

  // One mix: a stream with several channels, or a stream for each channel.
  struct Audio {
    std::vector<int> stream_indexes;  // For a stream for each channel: in the order FL, FR, FC, LFE, BL, BR.
    int channel_count = 0;
    std::string language;  // As the file states it.
    proto::TrackLabel label;
  };

  struct Subtitles {
    int stream_index = 0;
    proto::TrackLabel label;
  };

  std::string format;  // FFmpeg's name of the container.
  Duration duration{};
  Video video;
  std::vector<Audio> audio;
  std::vector<Subtitles> subtitles;
  std::vector<std::string> warnings;  // About streams that are left out, and about assumptions.
};

// Sets the fields of `video` that concern colors. `height` is that of the coded picture.
void DescribeColors(const std::optional<proto::ColorDescription>& color, int height, Master::Video& video);

// Throws if the file has no video that can be decoded.
Master ProbeMaster(const std::filesystem::path& path);

}  // namespace stripecast
