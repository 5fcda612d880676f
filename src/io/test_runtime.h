#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <optional>

#include "io/system_runtime.h"

namespace stripecast {

// A test fixture with a real event loop and a temporary directory.
class SystemRuntimeTest : public testing::Test {
 protected:
  ~SystemRuntimeTest() override { std::filesystem::remove_all(directory_); }

  // Runs the loop until `is_done` returns true; fails the test after 20 s.
  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = runtime().loop.Now() + 20s;
    const auto timer = runtime().loop.CreateTimer([this] { system_->Stop(); });
    while (!is_done()) {
      ASSERT_LT(runtime().loop.Now(), deadline);
      timer->StartAfter(1ms);
      system_->Run();
    }
  }

  // Calls `start` with a completion and returns its result.
  template <typename T = void>
  Result<T> Await(auto start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) { result.emplace(std::move(value)); });
    RunUntil([&] { return result.has_value(); });
    return std::move(result).value_or(MakeError(ErrorCode::kInternal, "the operation did not complete"));
  }

  // Returns the options for a self-signed certificate of 127.0.0.1 and localhost.
  TlsOptions CreateTestCertificate() {
    std::filesystem::create_directory(directory_);
    TlsOptions options{"always", directory_ / "certificate.pem", directory_ / "certificate.pem",
                       directory_ / "key.pem"};
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ed25519 -noenc -subj /CN=test -addext subjectAltName=IP:127.0.0.1,DNS:localhost "
        "-out '{}' -keyout '{}' 2>/dev/null",
        options.certificate_file, options.private_key_file);
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
    return options;
  }

  Runtime runtime() { return system_->GetRuntime(); }

  std::unique_ptr<SystemRuntime> system_ = SystemRuntime::Create({}).value();
  std::filesystem::path directory_ =
      fmt::format("{}stripecast-{:x}", testing::TempDir(), runtime().loop.GenerateRandom());
};

}  // namespace stripecast
