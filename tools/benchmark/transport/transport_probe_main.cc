// Sends checksummed units from a file as fast as the link allows, or receives and verifies them, until it is killed.
// tools/benchmark/measure-transport runs it.

#include <CLI/CLI.hpp>
#include <boost/circular_buffer.hpp>
#include <filesystem>
#include <queue>
#include <random>

#include "tools/benchmark/transport/engine.h"

namespace stripecast {
namespace {

constexpr size_t kMinUnitLength = 500'000;
constexpr size_t kMaxUnitLength = 1'500'000;
constexpr size_t kConcurrentTransferCount = 4;
// The receiver keeps units as viewers do, so its buffers are cold.
constexpr size_t kRetainedUnitCount = 256;

struct UnitHeader {
  uint64_t length;
  Checksum checksum;
};

class Sender {
 public:
  Sender(Engine& engine, const ProbeOptions& options)
      : engine_(engine), file_size_(std::filesystem::file_size(options.data_file)) {
    for (size_t i = 0; i < options.connection_count; ++i) idle_indexes_.push(i);
  }

  void Run() {
    for (size_t i = 0; i < kConcurrentTransferCount; ++i) ReadUnit();
    engine_.Run();
  }

 private:
  void ReadUnit() {
    const size_t length = std::uniform_int_distribution(kMinUnitLength, kMaxUnitLength)(random_);
    engine_.ReadUnit(random_() % (file_size_ - length), length,
                     [this](const ChecksummedBuffer& unit) { SendUnit(unit); });
  }

  void SendUnit(const ChecksummedBuffer& unit) {
    const size_t index = idle_indexes_.front();
    idle_indexes_.pop();
    const auto header =
        std::bit_cast<std::array<uint8_t, sizeof(UnitHeader)>>(UnitHeader{unit.buffer.size(), unit.checksum});
    engine_.Send(index, Buffer::CopyFrom(header), [=, this] {
      engine_.Send(index, unit.buffer, [this, index] {
        idle_indexes_.push(index);
        ReadUnit();
      });
    });
  }

  Engine& engine_;
  uint64_t file_size_;
  std::queue<size_t> idle_indexes_;
  std::mt19937_64 random_{std::random_device()()};
};

class Receiver {
 public:
  Receiver(Engine& engine, const ProbeOptions& options) : engine_(engine) {
    for (size_t i = 0; i < options.connection_count; ++i) ReceiveHeader(i);
  }

  void Run() { engine_.Run(); }

 private:
  void ReceiveHeader(size_t index) {
    const Buffer buffer = Buffer::Allocate(sizeof(UnitHeader));
    engine_.Receive(index, buffer,
                    [=, this] { ReceiveUnit(index, *reinterpret_cast<const UnitHeader*>(buffer.span().data())); });
  }

  void ReceiveUnit(size_t index, UnitHeader header) {
    const Buffer unit = Buffer::Allocate(header.length);
    engine_.Receive(index, unit, [=, this] {
      if (ComputeChecksum(unit.span()) != header.checksum) throw std::runtime_error("a unit has the wrong checksum");
      retained_units_.push_back(unit);
      ReceiveHeader(index);
    });
  }

  Engine& engine_;
  boost::circular_buffer<Buffer> retained_units_{kRetainedUnitCount};
};

}  // namespace
}  // namespace stripecast

int main(int argc, char** argv) {
  stripecast::ProbeOptions options;
  const std::map<std::string, decltype(&stripecast::CreateRuntimeEngine)> factories{
      {"runtime", stripecast::CreateRuntimeEngine},
      {"epoll", stripecast::CreateEpollEngine},
      {"sendfile", stripecast::CreateEpollEngine},
      {"zerocopy", stripecast::CreateEpollEngine},
      {"io_uring", stripecast::CreateUringEngine}};
  CLI::App app("Sends or receives units, to compare the CPU cost of I/O methods.");
  app.add_option("host", options.host, "The sender's IPv4 address")->required();
  app.add_option("--send", options.data_file, "Send units from this file instead of receiving");
  app.add_option("--engine", options.engine)->check(CLI::IsMember(factories));
  app.add_option("--connections", options.connection_count)->check(CLI::Range(4, 16384));
  app.add_option_function<std::string>(
      "--tls", [&](const std::string& path) { options.tls = {"always", path, path, path}; },
      "A PEM file with a self-signed certificate and its key (runtime engine only)");
  CLI11_PARSE(app, argc, argv);
  const auto engine = factories.at(options.engine)(options);
  options.data_file.empty() ? stripecast::Receiver(*engine, options).Run() : stripecast::Sender(*engine, options).Run();
}
