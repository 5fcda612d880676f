#pragma once

#include <gtest/gtest.h>

#include "node/scheduling/egress_scheduler.h"
#include "rpc/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

// A host that discards what one transfer sends to it.
class FlowReceiver final : private Channel::Handler {
 public:
  static constexpr size_t kEndlessLength = size_t{1} << 40;

  struct Options {
    Priority priority;
    size_t initial_byte_count = kEndlessLength;
    bool is_peer = false;
  };

  FlowReceiver(SimulatedProcess& sender, EgressScheduler& scheduler, const std::string& name, const Options& options)
      : process_(sender.loop().world(), name),
        listener_(process_.runtime().transport.Listen(":1", std::bind_front(&FlowReceiver::Accept, this)).value()),
        output_(sender.loop(), sender.runtime().transport.Connect(name + ":1")),
        flow_(scheduler, output_, options.is_peer),
        transfer_(scheduler, {options.priority, &flow_, 1 << 20, [this](size_t /*offset*/, size_t length) {
                                output_.Send(proto::RpcRequest(), Buffer::AllocateZeroed(length));
                              }}) {
    if (options.initial_byte_count > 0) transfer_.AddBytes(options.initial_byte_count);
  }

  SimulatedHost& host() { return process_.host(); }
  Channel& channel() { return output_; }
  EgressScheduler::Flow& flow() { return flow_; }
  EgressScheduler::Transfer& transfer() { return transfer_; }
  double TakeReceivedMbit() { return std::exchange(received_byte_count_, 0) * 8e-6; }

 private:
  void Accept(std::unique_ptr<Connection> connection) {
    input_.emplace(process_.loop(), std::move(connection)).SetHandler(*this, {.max_payload_length = 1 << 20});
  }
  void OnFrame(ByteSpan /*message*/, Buffer payload) override {
    received_byte_count_ += static_cast<double>(payload.size());
  }
  void OnClosed(const Error& error) override { ADD_FAILURE() << error.message; }

  SimulatedProcess process_;
  std::unique_ptr<Listener> listener_;
  std::optional<Channel> input_;
  Channel output_;
  EgressScheduler::Flow flow_;
  EgressScheduler::Transfer transfer_;
  double received_byte_count_ = 0;
};

}  // namespace stripecast
