#include "protocol/record_id.h"

#include "base/sha256.h"
#include "protocol/stream_record.h"

namespace stripecast {

StreamId DeriveRecordId(std::string_view name) {
  return StreamId{std::stoull(ComputeSha256(AsBytes(name)).substr(0, 16), nullptr, 16) << kHomeGroupBitCount};
}

StreamId GetRevocationId(uint64_t link_id, std::string_view account) {
  return DeriveRecordId(fmt::format("revocation {} {}", link_id, account));
}

StreamId GetAllLinksRevocationId() {
  static const StreamId kId = DeriveRecordId("revocation of all links");
  return kId;
}

}  // namespace stripecast
