#include "ingest/transcode/preview_encoder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <unistd.h>

#include <ranges>

#include "base/exceptions.h"
#include "ingest/transcode/ladder.h"
#include "media/mp4/sample_entry.h"
#include "media/rendition_media.h"
#include "media/timeline/base_times.h"

namespace stripecast {
namespace {

constexpr Duration kFrameInterval = 2s;
// A short title has a thumbnail for each I-frame, and a longer one for up to every fifth.
constexpr int64_t kTargetThumbnailCount = 720;
constexpr int64_t kMaxFramesPerThumbnail = 5;
constexpr int64_t kGridSide = 5;
// With keyframes this close, only they are decoded.
constexpr Duration kMaxKeyframeInterval = 2500ms;
constexpr const char* kFramesFileName = "frames.mp4";
// At most 480x270 and at most the source's size, with square pixels. Thumbnails have half of that size.
constexpr std::string_view kFrameSize =
    "w='4*max(1,trunc(min(min(480,270*dar),ih*dar)/4))':h='4*max(1,trunc(ow/dar/4))'";

int64_t DivideRoundingUp(int64_t dividend, int64_t divisor) { return (dividend + divisor - 1) / divisor; }

bool HasDenseKeyframes(const Timeline& timeline) {
  return std::ranges::all_of(std::views::iota(UnitIndex{0}, timeline.unit_count()), [&](UnitIndex unit) {
    // The last unit takes the remainder of the title.
    const Duration limit = kMaxKeyframeInterval * (unit + 1 == timeline.unit_count() ? 2 : 1);
    return timeline.StartsOnKeyframe(unit) && timeline.GetDuration(unit) <= limit;
  });
}

Buffer ReadFile(const std::filesystem::path& path) {
  const InputFile file = GetValueOrThrow(InputFile::Open(path));
  return GetValueOrThrow(file.ReadRange(0, file.size()));
}

// `header` has one H.264 track.
proto::IFrames DescribeFrames(ByteSpan header) {
  constexpr size_t kSizeOffset = 24;
  const Movie movie = GetValueOrThrow(Movie::Parse(header));
  ByteReader entry(movie.tracks.at(0).sample_entry.payload);
  proto::IFrames frames;
  frames.set_width(entry.SkipBytes(kSizeOffset).ReadInteger(2));
  frames.set_height(entry.ReadInteger(2));
  frames.set_codec(
      fmt::format("avc1.{:06x}", ByteReader(FindEntryBox(movie.tracks.front(), "avcC")).SkipBytes(1).ReadInteger(3)));
  frames.set_interval_us(kFrameInterval.count());
  return frames;
}

}  // namespace

PreviewEncoder::Input::~Input() { close(descriptor_); }

Result<> PreviewEncoder::Input::WriteBytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) {
      has_failed_ = true;
      return MakeError(ErrorCode::kInternal, "ffmpeg has exited");
    }
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

void PreviewEncoder::Input::EndInput() const { shutdown(descriptor_, SHUT_WR); }

PreviewEncoder::PreviewEncoder(const Manifest& video) {
  const auto media = GetValueOrThrow(RenditionMedia::Parse(video.media_description, video.unit_count()));
  if (media->GetMovieTrack(kVideoTrack).is_encrypted())
    ThrowError("its video is encrypted; add a package that has thumbnails with `stripecast tracks add`");
  duration_ = GetValueOrThrow(BaseTimes::Measure(video)).unit_times.back();
  frame_count_ = DivideRoundingUp(duration_.count(), kFrameInterval.count());
  frames_per_thumbnail_ = std::min(DivideRoundingUp(frame_count_, kTargetThumbnailCount), kMaxFramesPerThumbnail);

  const proto::MediaTrack& track = media->GetTrack(kVideoTrack);
  Master::Video colors;
  DescribeColors(track.has_color() ? std::optional(track.color()) : std::nullopt, static_cast<int>(track.height()),
                 colors);
  // The filter fps keeps the last frame that is rounded to each time: the nearest keyframe, or the frame shown then.
  const bool skips_frames = HasDenseKeyframes(video.timeline);
  const std::string graph = fmt::format(
      "[0:v:0]fps=1/"
      "{}:start_time=0:round={}:eof_action=pass,tpad=stop=-1:stop_mode=clone,trim=end_frame={},{},setsar=1,split["
      "frames][all];"
      "[all]select='not(mod(n,{}))',scale=iw/2:ih/"
      "2:out_color_matrix=bt601:out_range=pc:flags={},format=yuvj420p,tile={}x{}[tiles]",
      kFrameInterval / 1s, skips_frames ? "near" : "up", frame_count_, MakeColorFilters(colors, kFrameSize),
      frames_per_thumbnail_, kMatrixChangeFlags, kGridSide, kGridSide);
  // One encoder thread gives the same bytes on any machine, so that a repetition finds its tracks saved.
  const std::string command = fmt::format(
      "-copyts -skip_frame {} -protocol_whitelist pipe -f mp4 -i pipe:0 -filter_complex {} "
      "-map [tiles] -fps_mode passthrough -threads 1 -q:v 6 -start_number 0 -f image2 %d.jpg "
      "-map [frames] -map_metadata -1 -c:v libx264 -threads 1 -preset veryfast -profile:v main -g 1 -qp 30 -a53cc 0 "
      "-video_track_timescale 1000 -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer -f mp4 {}",
      skips_frames ? "nokey" : "default", graph, kFramesFileName);

  std::array<int, 2> descriptors{};
  // Unlike a pipe, a socket can report a closed peer without a signal.
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    ThrowSystemError("cannot start ffmpeg");
  const absl::Cleanup close_read_end = [&] { close(descriptors[0]); };
  input_ = std::make_shared<Input>(descriptors[1]);
  const std::vector<std::string> arguments = absl::StrSplit(command, ' ');
  process_.emplace("--thumbnails", arguments, descriptors[0]);
}

std::vector<AuxiliaryTrack> PreviewEncoder::ReadTracks() const {
  // A decoder that skips frames may miss their references.
  process_->CheckSuccess(/*ignores_logged_errors=*/true);
  const Buffer file = ReadFile(process_->directory() / kFramesFileName);
  std::string header;
  BufferList frames;
  for (const uint8_t* fragment = nullptr; const Box& box : ParseBoxes(file.span())) {
    if (box.type == "ftyp" || box.type == "moov") header += AsText(box.bytes);
    if (box.type == "moof") fragment = box.bytes.data();
    if (box.type == "mdat" && fragment != nullptr)
      frames.push_back(file.Slice(fragment - file.span().data(), box.bytes.data() + box.bytes.size() - fragment));
  }
  if (std::ssize(frames) != frame_count_) {
    process_->CheckSuccess(/*ignores_logged_errors=*/false);
    ThrowError("ffmpeg has written {} of {} frames", frames.size(), frame_count_);
  }
  proto::MediaDescription frame_description;
  const proto::IFrames& format = *frame_description.mutable_iframes() = DescribeFrames(AsBytes(header));

  const int64_t frames_per_image = frames_per_thumbnail_ * kGridSide * kGridSide;
  BufferList images;
  while (std::ssize(images) * frames_per_image < frame_count_)
    images.push_back(ReadFile(process_->directory() / fmt::format("{}.jpg", images.size())));
  proto::MediaDescription tile_description;
  proto::ImageTiles& layout = *tile_description.mutable_image_tiles();
  layout.set_content_type("image/jpeg");
  layout.set_width(format.width() / 2);
  layout.set_height(format.height() / 2);
  layout.set_column_count(kGridSide);
  layout.set_row_count(kGridSide);
  layout.set_image_duration_us(frames_per_image * kFrameInterval.count());

  std::vector tracks = {
      AuxiliaryTrack::FromUnits(tile_description, images, frames_per_image * kFrameInterval, duration_),
      AuxiliaryTrack::FromUnits(frame_description, frames, kFrameInterval, duration_)};
  tracks.back().init_segment = std::move(header);
  return tracks;
}

}  // namespace stripecast
