#include <filesystem>

#include "tools/benchmark/transport/engine.h"

namespace stripecast {
namespace {

class RuntimeEngine final : public Engine {
 public:
  explicit RuntimeEngine(const ProbeOptions& options)
      : system_(SystemRuntime::Create(options.tls).value()), data_file_(options.data_file) {
    Transport& transport = system_->GetRuntime().transport;
    const std::string address = fmt::format("{}:{}", options.host, kProbePort);
    if (data_file_.empty()) {
      while (connections_.size() < options.connection_count) connections_.push_back(transport.Connect(address));
      return;
    }
    disk_ = system_->OpenDisk(data_file_.parent_path()).value();
    const auto listener = transport.Listen(address, [&](std::unique_ptr<Connection> connection) {
      connections_.push_back(std::move(connection));
      if (connections_.size() == options.connection_count) system_->Stop();
    });
    if (!listener) throw std::runtime_error(listener.error().message);
    system_->Run();
  }

  void ReadUnit(uint64_t offset, size_t length, Callback<ChecksummedBuffer> done) override {
    disk_->Read(data_file_.filename(), offset, length,
                [done = std::move(done)](Result<DiskRead> read) mutable { done(read.value().data); });
  }

  void Send(size_t index, Buffer buffer, Callback<> done) override {
    buffer = RemovePrefix(buffer, connections_[index]->Write(std::array{buffer.span()}).value());
    if (buffer.empty()) return system_->GetRuntime().loop.Post(std::move(done));
    connections_[index]->WaitWritable(
        [=, this, done = std::move(done)]() mutable { Send(index, buffer, std::move(done)); });
  }

  void Receive(size_t index, Buffer buffer, Callback<> done) override {
    connections_[index]->WaitReadable([=, this, done = std::move(done)]() mutable {
      buffer = RemovePrefix(buffer, connections_[index]->Read(std::array{buffer.mutable_span()}).value());
      buffer.empty() ? done() : Receive(index, buffer, std::move(done));
    });
  }

  void Run() override { system_->Run(); }

 private:
  std::unique_ptr<SystemRuntime> system_;
  std::filesystem::path data_file_;
  std::unique_ptr<Disk> disk_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace

std::unique_ptr<Engine> CreateRuntimeEngine(const ProbeOptions& options) {
  return std::make_unique<RuntimeEngine>(options);
}

}  // namespace stripecast
