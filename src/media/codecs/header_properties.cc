#include "media/codecs/header_properties.h"

#include <absl/strings/str_split.h>

#include "media/codecs/aac_extension.h"
#include "media/codecs/avc_parameter_set.h"
#include "media/codecs/eac3_extension.h"
#include "media/codecs/frame_parser.h"
#include "media/mp4/sample_entry.h"
#include "media/track_roles.h"

namespace stripecast {
namespace {

// The HEVC and AV1 decoders read their sequence headers when they are opened.
void ReadSequenceHeaderColor(AVCodecID codec_id, ByteSpan configuration, proto::MediaTrack& track) {
  if (track.has_color() || configuration.empty()) return;
  const CodecPointer<AVCodecContext> decoder(CheckAllocation(avcodec_alloc_context3(avcodec_find_decoder(codec_id))));
  SetExtradata(configuration, *decoder);
  if (avcodec_open2(decoder.get(), nullptr, nullptr) < 0) return;
  SetMissingColor(decoder->color_primaries, decoder->color_trc, decoder->colorspace,
                  decoder->color_range == AVCOL_RANGE_JPEG, track);
}

void CompleteVideo(const MovieTrack& movie_track, proto::MediaTrack& track) {
  if (const ByteSpan box = FindEntryBox(movie_track, "colr"); box.size() >= 10 && AsText(box).starts_with("ncl")) {
    SetMissingColor(box[5], box[7], box[9], box.size() > 10 && (box[10] & 0x80) != 0, track);
  }
  if (const ByteSpan box = FindEntryBox(movie_track, "vpcC"); box.size() >= 10 && box[0] == 1) {
    SetMissingColor(box[7], box[8], box[9], (box[6] & 1) != 0, track);
  }
  const proto::ColorDescription avc = ReadAvcColor(FindEntryBox(movie_track, "avcC"));
  SetMissingColor(avc.primaries(), avc.transfer(), avc.matrix(), avc.is_full_range(), track);
  ReadSequenceHeaderColor(AV_CODEC_ID_HEVC, FindEntryBox(movie_track, "hvcC"), track);
  ReadSequenceHeaderColor(AV_CODEC_ID_AV1, FindEntryBox(movie_track, "av1C"), track);
  if (ByteReader(FindEntryBox(movie_track, "fiel")).ReadInteger(1) == 2) track.set_is_interlaced(true);
}

EntryBoxes ListMissingBoxes(const proto::MediaTrack& track, const MovieTrack& movie_track) {
  if (track.audio_object_count() > GetAudioObjectCount(movie_track))
    return {{"dec3", WriteEac3Configuration(movie_track, track.audio_object_count())}};
  if (track.codec_name() != "aac" || movie_track.is_encrypted()) return {};
  const ByteSpan core = ParseMpeg4Configuration(FindEntryBox(movie_track, "esds")).decoder_info;
  const AacExtension extension =
      InferAacExtension(core, static_cast<int>(track.sample_rate()), static_cast<int>(track.channel_count()));
  if (extension == AacExtension::kNone) return {};
  return {{"esds", WriteAacDescriptor(AsBytes(AddAacExtension(core, extension)))}};
}

// The header has the subtitle tracks only if the source was stored unchanged.
void UpgradeSubtitles(const Movie& movie, proto::MediaDescription& description) {
  std::vector<MovieTrack> text_tracks = movie.tracks;
  std::erase_if(text_tracks, [](const MovieTrack& track) { return track.sample_entry.type != "tx3g"; });
  for (int index = 0; index < description.subtitles_size(); ++index) {
    proto::TrackLabel& label = *description.mutable_subtitles(index)->mutable_label();
    label.clear_is_default();  // Version 1 also set it for every enabled MP4 track.
    if (std::ssize(text_tracks) == description.subtitles_size()) ReadRoleBoxes(text_tracks[index], label);
  }
}

}  // namespace

void SetMissingColor(uint32_t primaries, uint32_t transfer, uint32_t matrix, bool is_full_range,
                     proto::MediaTrack& track) {
  if (track.has_color() || transfer == AVCOL_TRC_RESERVED0 || transfer == AVCOL_TRC_UNSPECIFIED) return;
  proto::ColorDescription& color = *track.mutable_color();
  color.set_primaries(primaries);
  color.set_transfer(transfer);
  color.set_matrix(matrix);
  color.set_is_full_range(is_full_range);
}

// libavformat writes the names of subtitle roles for audio too.
void ReadRoleBoxes(const MovieTrack& movie_track, proto::TrackLabel& label) {
  for (const Box& box : ParseBoxes(movie_track.user_data)) {
    if (box.type == "tagc") {
      AddCharacteristicRoles(movie_track.handler == "soun" ? TrackKind::kAudio : TrackKind::kSubtitles,
                             AsText(box.payload), label);
    }
    if (box.type != "kind") continue;
    const std::string text(AsText(ByteReader(box.payload).SkipBytes(4).remainder()));
    const std::pair<std::string, std::string> fields = absl::StrSplit(text, '\0');
    for (const TrackKind kind : {TrackKind::kAudio, TrackKind::kSubtitles})
      AddNamedRole(kind, fields.first, fields.second, label);
  }
}

void CompleteSampleEntries(proto::MediaDescription& description) {
  const ByteSpan header = AsBytes(description.movie_header());
  const Movie movie = Movie::Parse(header).value_or(Movie());
  BoxReplacements entries;
  for (const proto::MediaTrack& track : description.tracks()) {
    const MovieTrack* movie_track = movie.FindTrack(track.track_id());
    if (movie_track == nullptr || movie_track->sample_entry.bytes.empty()) continue;
    if (EntryBoxes boxes = ListMissingBoxes(track, *movie_track); !boxes.empty())
      entries[movie_track->sample_entry.bytes.data()] = WriteSampleEntry(*movie_track, std::move(boxes));
  }
  if (!entries.empty()) description.set_movie_header(ReplaceBoxes(header, entries));
}

void CompleteFromHeader(const Movie& movie, proto::MediaDescription& description) {
  for (proto::MediaTrack& track : *description.mutable_tracks()) {
    const MovieTrack& movie_track = *movie.FindTrack(track.track_id());
    if (movie_track.is_video()) CompleteVideo(movie_track, track);
    ReadRoleBoxes(movie_track, *track.mutable_label());
  }
  if (description.format_version() == 1) UpgradeSubtitles(movie, description);
}

}  // namespace stripecast
