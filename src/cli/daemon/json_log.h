#pragma once

#include <string>

namespace stripecast {

// Makes spdlog's default logger write one JSON object for each line to standard error: time, level, program, message.
void InstallJsonLogger(const std::string& program_name);
// Adds `members`, such as `"disk":"disk0",`, to each later line. They must not contain '%'.
void SetLogMembers(const std::string& members);

}  // namespace stripecast
