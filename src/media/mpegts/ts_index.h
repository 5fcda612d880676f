#pragma once

#include "media/mpegts/ts_tracks.h"
#include "media/mpegts/ts_video_scanner.h"

namespace stripecast {

// Consecutive audio frames that one packet of an MPEG-TS file completes.
struct TsAudioRun {
  uint64_t offset = 0;      // Of that packet. The frames belong to the unit that has it.
  uint64_t cut_offset = 0;  // Of its PES packet.
  int64_t time = 0;
  uint32_t frame_count = 0;
  bool has_timestamp = false;  // Without one, `time` is unset.
};

struct TsAacEdit {
  uint64_t offset = 0;  // Of the packet that completes the frame.
  proto::AacFrameEdit edit;
};

// The frames of the selected tracks of an MPEG-TS file. Times are in kTsTimescale.
struct TsIndex {
  std::deque<TsVideoFrame> video_frames;
  uint64_t video_stream_size = 0;
  std::vector<std::deque<TsAudioRun>> audio_runs;  // For each audio track. A run at the file's size needs a flush.
  std::map<int, AacPlan> aac_plans;                // By the index of each AAC track that changes its format.
  std::map<int, std::deque<TsAacEdit>> aac_edits;  // For each frame of the tracks that are encoded again in part.
  std::string init_segment;
  std::vector<std::string> warnings;
};

// Reads all of `file`. Timestamps are as coded. Fails if it is truncated, corrupt or scrambled. With the `aac_plans`
// of an earlier result, the audio runs are those after the edits that the plans need.
Result<TsIndex> IndexTsFile(const InputFile& file, const TsTracks& tracks, const std::map<int, AacPlan>& aac_plans);

// A reception error can flip bits of a few timestamps. Drops those that contradict their neighbors, which agree.
void DropCorruptTimestamps(const proto::MediaDescription& description, int64_t max_gap, TsIndex& index);

// Gives every frame of `index` its times, on one timeline without wraps and discontinuities. Fails if the video has no
// timestamp. See TimelineJoiner for `max_gap`.
Result<> AssignTsTimes(const proto::MediaDescription& description, int64_t max_gap, TsIndex& index);

}  // namespace stripecast
