#pragma once

#include <map>
#include <mutex>

#include "client/api/headend_client.h"

namespace stripecast {

struct Poster {
  uint64_t checksum = 0;
  std::string content_type;
  Buffer content;
};

// Keeps the posters that the head-ends have read from the nodes. Thread-safe.
class PosterCache {
 public:
  // `id` is the poster's id in a listing, or empty. If the title has another poster by now, the result may be either.
  // The cache must outlive the call, whose completion runs on the loop of `headend`.
  void FetchPoster(HeadendClient& headend, const std::string& title, const std::string& id, Completion<Poster> done);

 private:
  using Key = std::pair<std::string, std::string>;  // The title and the id.

  void StorePoster(Key key, const Poster& poster);

  std::mutex mutex_;
  std::map<Key, Poster> posters_;
  size_t byte_count_ = 0;
};

}  // namespace stripecast
