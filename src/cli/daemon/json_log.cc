#include "cli/daemon/json_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/exceptions.h"

namespace stripecast {
namespace {

class JsonMessageFlag : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    output.append(text.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFlag>();
  }
};

}  // namespace

void InstallJsonLogger(const std::string& program_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(program_name));
  SetLogMembers("");
}

void SetLogMembers(const std::string& members) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","program":"%n",)" + members + R"("message":%*})");
  spdlog::set_formatter(std::move(formatter));
}

}  // namespace stripecast
