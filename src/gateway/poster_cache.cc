#include "gateway/poster_cache.h"

#include <absl/strings/escaping.h>

#include "base/checksum.h"
#include "io/http/http.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr size_t kMaxPosterCacheSize = 128 << 20;

}  // namespace

void PosterCache::FetchPoster(HeadendClient& headend, const std::string& title, const std::string& id,
                              Completion<Poster> done) {
  if (const Result<> valid = ValidateTitleName(title); !valid) return done(ForwardError(valid));
  std::unique_lock lock(mutex_);
  const auto entry = posters_.find({title, id});
  std::optional<Poster> cached = entry == posters_.end() ? std::nullopt : std::optional(entry->second);
  lock.unlock();
  if (cached) return done(std::move(*cached));
  headend.Call({"GET", fmt::format("/v1/titles/{}/poster", EncodeUrlComponent(title))},
               [this, title, done = std::move(done)](const ApiResult& body) mutable {
                 if (!body) return done(std::unexpected<Error>(body.error()));
                 std::string content;
                 if (!absl::Base64Unescape(body->value("content_base64", ""), &content))
                   return done(MakeError(ErrorCode::kInternal, "the head-end's poster is not in Base64"));
                 Poster poster{ComputeChecksum(AsBytes(content)), body->value("content_type", ""),
                               Buffer::CopyFrom(AsBytes(content))};
                 StorePoster({title, body->value("poster_id", "")}, poster);
                 done(std::move(poster));
               });
}

void PosterCache::StorePoster(Key key, const Poster& poster) {
  const std::scoped_lock lock(mutex_);
  if (posters_.contains(key)) return;
  byte_count_ += poster.content.size();
  while (byte_count_ > kMaxPosterCacheSize) {
    // Checksums are uniform, so this evicts an arbitrary entry.
    const auto victim = std::next(posters_.begin(), static_cast<ptrdiff_t>(poster.checksum % posters_.size()));
    byte_count_ -= victim->second.content.size();
    posters_.erase(victim);
  }
  posters_.emplace(std::move(key), poster);
}

}  // namespace stripecast
