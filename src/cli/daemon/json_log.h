#pragma once

#include <string>

namespace stripecast {

// Makes spdlog's default logger write one JSON object for each line to standard error: time, level, program, message.
void InstallJsonLogger(const std::string& program_name);

// Throws unless `level_name` is one of spdlog's levels.
void SetLogLevel(const std::string& level_name);

}  // namespace stripecast
