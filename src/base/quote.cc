#include "base/quote.h"

#include <nlohmann/json.hpp>

namespace stripecast {

std::string QuoteText(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

}  // namespace stripecast
