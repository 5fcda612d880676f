#pragma once

#include <google/protobuf/message_lite.h>

#include <list>
#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/net/transport.h"

namespace stripecast {

class InputPacer;

// Of viewers' connections and of RPC. It is raised only by a change that old peers cannot ignore, and a connection's
// first message carries it.
constexpr uint32_t kProtocolVersion = 5;

// Returns an error that names both versions and the side to upgrade, unless `client_version` is kProtocolVersion.
Result<> CheckProtocolVersion(uint32_t client_version);

inline bool ParseMessage(ByteSpan bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

// A frame over a limit closes the channel before any memory is allocated for it.
struct ChannelLimits {
  uint32_t max_message_length = 4096;
  uint32_t max_payload_length = 0;
  // The channel reads nothing while more output is queued. At most one end of a connection may set it.
  size_t max_output_backlog = SIZE_MAX;
};

// Frames on a connection: two little-endian 32-bit lengths, a protobuf message, and a payload. A payload is read
// directly into its destination and written directly from its buffer. Not thread-safe.
class Channel {
 public:
  // OnFrame and OnClosed may destroy the channel. None of the methods runs inside Send.
  class Handler {
   public:
    virtual ~Handler() = default;
    // Returns the `length` bytes that receive the payload of `message`.
    virtual Buffer AllocatePayload(ByteSpan /*message*/, size_t length) { return Buffer::Allocate(length); }
    // `message` is valid until the call returns or the channel is destroyed.
    virtual void OnFrame(ByteSpan message, Buffer payload) = 0;
    // The last call. Frames that are sent afterwards are dropped.
    virtual void OnClosed(const Error& error) = 0;
  };

  Channel(EventLoop& loop, std::unique_ptr<Connection> connection);

  // Starts reading, or replaces the handler from the next frame on. `handler` must outlive the channel.
  void SetHandler(Handler& handler, ChannelLimits limits);
  // Paces the payloads that arrive. `on_delayed` runs before each wait, and must not destroy the channel. `pacer` must
  // outlive the channel.
  void SetInputPacer(InputPacer& pacer, Callback<> on_delayed);

  // Writes what the connection accepts and queues the rest.
  void Send(const google::protobuf::MessageLite& message, Buffer payload = {});
  // Like Send, but messages that follow each other closely share one write, after the current callback.
  void SendCoalesced(const google::protobuf::MessageLite& message, Buffer payload = {});
  [[nodiscard]] bool IsBlocked() const { return !output_queue_.empty(); }
  [[nodiscard]] size_t queued_byte_count() const { return queued_byte_count_; }
  // See Connection.
  void MarkAuthenticated() {
    if (connection_) connection_->MarkAuthenticated();
  }
  void SetMaxSendRate(double bytes_per_second) {
    if (connection_) connection_->SetMaxSendRate(bytes_per_second);
  }
  [[nodiscard]] SendStatistics GetSendStatistics() const {
    SendStatistics statistics = connection_ ? connection_->GetSendStatistics() : SendStatistics();
    statistics.unsent_bytes += queued_byte_count_;
    return statistics;
  }
  void EnableResetOnClose() {
    if (connection_) connection_->EnableResetOnClose();
  }
  // Runs `on_unblocked` once, when the queue is next empty. It replaces an earlier callback.
  void WaitUnblocked(Callback<> on_unblocked) { on_unblocked_ = std::move(on_unblocked); }

  // Ends the connection, and tells the handler, which must be set. It does nothing if the channel is closed.
  void Close(const Error& error);

  // When bytes last arrived, also of an incomplete frame.
  [[nodiscard]] TimePoint last_receive_time() const { return last_receive_time_; }
  // The payload bytes of the incomplete frame that have arrived.
  [[nodiscard]] size_t partial_payload_length() const { return payload_offset_; }
  [[nodiscard]] const Lifetime& lifetime() const { return lifetime_; }

 private:
  void WaitForFrames();
  void ReadFrames();
  // Returns false if the channel was closed or destroyed.
  bool DispatchFrames(ByteSpan new_input);
  void QueueFrame(const google::protobuf::MessageLite& message, Buffer payload);
  void FlushOutput();

  EventLoop& loop_;
  std::unique_ptr<Connection> connection_;
  Handler* handler_ = nullptr;
  ChannelLimits limits_;
  TimePoint last_receive_time_;

  std::string input_;  // Starts at a frame header; excludes the bytes that are already in payload_.
  Buffer payload_;
  size_t payload_offset_ = 0;
  bool is_reading_paused_ = false;
  InputPacer* pacer_ = nullptr;
  std::unique_ptr<Timer> pacing_timer_;
  Callback<> on_delayed_;

  std::list<Buffer> output_queue_;
  size_t queued_byte_count_ = 0;
  bool has_write_failed_ = false;
  bool is_flush_posted_ = false;
  TimePoint coalescing_end_time_;
  Callback<> on_unblocked_;
  Lifetime lifetime_;
};

}  // namespace stripecast
