#pragma once

#include "tools/load/player.h"

namespace stripecast {

// The system that load viewers play from.
class VideoService {
 public:
  virtual ~VideoService() = default;
  virtual std::unique_ptr<Player> CreatePlayer(const PlayerContext& context) = 0;
  // Asks for the "continue watching" list of `account`.
  virtual void ListPositions(const std::string& account, Callback<ApiResult> done) = 0;
  // `done` never runs if the service has no groups.
  virtual void FindGroup(StreamId stream_id, Completion<GroupIndex> done) = 0;
};

}  // namespace stripecast
