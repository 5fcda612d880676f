#pragma once

#include "cli/session/client_session.h"
#include "ingest/planner/ingest_plan.h"
#include "ingest/transcode/ladder_encoder.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// The step of `ingest --encode` that precedes the upload. It handles one title at a time.
class TitleEncoder {
 public:
  TitleEncoder(ClientSession& session, EncodeProfile profile, bool is_replacing)
      : session_(session), profile_(std::move(profile)), is_replacing_(is_replacing) {}

  // Replaces the master of `title` by its ladder, whose files remain until the next call. Encodes nothing, and returns
  // the saved title, if that is intact and came from the same files and profile.
  Result<std::optional<proto::TitleInfo>> EncodeTitle(PlannedTitle& title);

 private:
  std::optional<proto::TitleInfo> EncodeOrThrow(PlannedTitle& title, const std::optional<proto::TitleLocation>& saved);
  Result<std::optional<proto::TitleLocation>> LocateTitle(const std::string& name);

  ClientSession& session_;
  EncodeProfile profile_;
  bool is_replacing_;
  std::optional<LadderEncoder> encoder_;
};

}  // namespace stripecast
