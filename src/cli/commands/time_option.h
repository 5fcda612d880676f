#pragma once

#include <absl/time/time.h>

#include <CLI/CLI.hpp>

#include "base/quote.h"

namespace stripecast {

// Adds an option that takes an RFC 3339 time, and stores it in `unix_s`. With `allows_none`, "none" stores 0.
template <typename UnixTime>
CLI::Option* AddTimeOption(CLI::App& app, const std::string& name, UnixTime& unix_s, const std::string& description,
                           bool allows_none = false) {
  const auto parse_time = [name, &unix_s, allows_none](const std::string& text) {
    absl::Time time = absl::UnixEpoch();
    if (!(allows_none && text == "none") &&
        (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time <= absl::UnixEpoch())) {
      throw CLI::ValidationError(name, QuoteText(text) + " is no time such as 2027-03-01T00:00:00Z");
    }
    unix_s = absl::ToUnixSeconds(time);
  };
  return app.add_option_function<std::string>(name, parse_time, description)->type_name("TIME");
}

}  // namespace stripecast
