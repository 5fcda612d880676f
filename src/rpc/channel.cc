#include "rpc/channel.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "rpc/input_pacer.h"

namespace stripecast {
namespace {

constexpr size_t kHeaderLength = 8;
// Bytes that are read before a frame's lengths are known may be payload, which then costs a second copy.
constexpr size_t kMinReadAhead = 512;
constexpr size_t kMaxReadAhead = size_t{32} << 10;
constexpr int kMaxReadsPerWakeup = 16;
constexpr Duration kCoalescingWindow = 1ms;

}  // namespace

Result<> CheckProtocolVersion(uint32_t client_version) {
  if (client_version == kProtocolVersion) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the client speaks protocol version {}, and the server version {}; upgrade the {}", client_version,
                   kProtocolVersion, client_version < kProtocolVersion ? "client" : "server");
}

Channel::Channel(EventLoop& loop, std::unique_ptr<Connection> connection)
    : loop_(loop), connection_(std::move(connection)), last_receive_time_(loop.Now()) {}

void Channel::SetHandler(Handler& handler, ChannelLimits limits) {
  limits_ = limits;
  if (std::exchange(handler_, &handler) == nullptr) WaitForFrames();
}

void Channel::SetInputPacer(InputPacer& pacer, Callback<> on_delayed) {
  pacer_ = &pacer;
  on_delayed_ = std::move(on_delayed);
  pacing_timer_ = loop_.CreateTimer([this] { WaitForFrames(); });
}

void Channel::WaitForFrames() {
  is_reading_paused_ = queued_byte_count_ > limits_.max_output_backlog;
  if (!is_reading_paused_) connection_->WaitReadable([this] { ReadFrames(); });
}

void Channel::ReadFrames() {
  std::array<uint8_t, kMaxReadAhead> read_ahead;  // NOLINT(*-member-init): filled by Read.
  for (int i = 0; i < kMaxReadsPerWakeup && queued_byte_count_ <= limits_.max_output_backlog; ++i) {
    const bool may_be_payload = limits_.max_payload_length > 0 && input_.size() < kMinReadAhead;
    std::array destinations{payload_.mutable_span().subspan(payload_offset_),
                            MutableByteSpan(read_ahead).first(may_be_payload ? kMinReadAhead : kMaxReadAhead)};
    if (pacer_ != nullptr && destinations[0].size() > pacer_->GetTurnLength()) {
      destinations = {destinations[0].first(pacer_->GetTurnLength()), MutableByteSpan()};
    }
    const auto byte_count = connection_->Read(std::span(destinations).subspan(destinations[0].empty() ? 1 : 0));
    if (!byte_count) return Close(byte_count.error());
    if (*byte_count == 0) break;

    last_receive_time_ = loop_.Now();
    const size_t payload_count = std::min(*byte_count, destinations[0].size());
    payload_offset_ += payload_count;
    if (!DispatchFrames(destinations[1].first(*byte_count - payload_count))) return;
    if (pacer_ != nullptr && payload_count > 0) {
      if (const TimePoint turn_time = pacer_->ChargeTurn(payload_count, last_receive_time_);
          turn_time > last_receive_time_) {
        pacing_timer_->StartAt(turn_time);
        return on_delayed_();
      }
    }
    if (*byte_count < destinations[0].size() + destinations[1].size()) break;
  }
  WaitForFrames();
}

bool Channel::DispatchFrames(ByteSpan new_input) {
  const auto token = lifetime_.GetToken();
  ByteSpan input = input_.empty() ? new_input : AsBytes(input_.append(AsText(new_input)));
  while (input.size() >= kHeaderLength) {
    const uint32_t message_length = boost::endian::load_little_u32(input.data());
    const uint32_t payload_length = boost::endian::load_little_u32(input.subspan(4).data());
    if (message_length > limits_.max_message_length || payload_length > limits_.max_payload_length) {
      Close({ErrorCode::kInvalidArgument,
             fmt::format("a frame with a {}-byte message and a {}-byte payload exceeds the limits of {} and {} bytes",
                         message_length, payload_length, limits_.max_message_length, limits_.max_payload_length)});
      return false;
    }
    if (input.size() < kHeaderLength + message_length) break;

    const ByteSpan message = input.subspan(kHeaderLength, message_length);
    const ByteSpan rest = input.subspan(kHeaderLength + message_length);
    if (payload_.size() != payload_length) payload_ = handler_->AllocatePayload(message, payload_length);
    const size_t copy_length = std::min(rest.size(), payload_length - payload_offset_);
    std::copy_n(rest.begin(), copy_length, payload_.mutable_span().subspan(payload_offset_).begin());
    payload_offset_ += copy_length;
    if (payload_offset_ < payload_length) {
      input = input.first(kHeaderLength + message_length);
      break;
    }

    input = rest.subspan(copy_length);
    payload_offset_ = 0;
    handler_->OnFrame(message, std::exchange(payload_, {}));
    if (token.expired()) return false;
  }
  if (input.size() != input_.size()) {
    std::string remainder(AsText(input));
    input_.swap(remainder);  // Also releases the memory of an idle channel.
  }
  return true;
}

void Channel::Send(const google::protobuf::MessageLite& message, Buffer payload) {
  if (has_write_failed_ || !connection_) return;
  const bool is_writable = !IsBlocked() || std::exchange(is_flush_posted_, false);
  QueueFrame(message, std::move(payload));
  if (is_writable) FlushOutput();
}

void Channel::SendCoalesced(const google::protobuf::MessageLite& message, Buffer payload) {
  const TimePoint now = loop_.Now();
  const bool follows_closely = now < std::exchange(coalescing_end_time_, now + kCoalescingWindow);
  if (!follows_closely || !payload.empty()) return Send(message, std::move(payload));
  if (has_write_failed_ || !connection_) return;
  if (!IsBlocked()) {
    is_flush_posted_ = true;
    loop_.Post(lifetime_.Bind([this] {
      if (std::exchange(is_flush_posted_, false) && connection_) FlushOutput();
    }));
  }
  QueueFrame(message, {});
}

void Channel::QueueFrame(const google::protobuf::MessageLite& message, Buffer payload) {
  const size_t message_length = message.ByteSizeLong();
  Buffer prefix = Buffer::Allocate(kHeaderLength + message_length, 1);
  const MutableByteSpan bytes = prefix.mutable_span();
  boost::endian::store_little_u32(bytes.data(), message_length);
  boost::endian::store_little_u32(bytes.subspan(4).data(), payload.size());
  message.SerializeWithCachedSizesToArray(bytes.subspan(kHeaderLength).data());

  queued_byte_count_ += prefix.size() + payload.size();
  output_queue_.push_back(std::move(prefix));
  if (!payload.empty()) output_queue_.push_back(std::move(payload));
}

void Channel::FlushOutput() {
  std::array<Buffer, kMaxWriteBufferCount> sources;
  size_t source_count = 0;
  for (auto buffer = output_queue_.begin(); buffer != output_queue_.end() && source_count < sources.size(); ++buffer) {
    sources[source_count++] = *buffer;
  }
  // After a write error, the read side still delivers the peer's last frames and then reports the failure.
  const auto result = connection_->WriteBuffers(std::span(sources).first(source_count));
  has_write_failed_ = !result;
  size_t byte_count = result.value_or(queued_byte_count_);
  queued_byte_count_ -= byte_count;
  while (byte_count > 0 && byte_count >= output_queue_.front().size()) {
    byte_count -= output_queue_.front().size();
    output_queue_.pop_front();
  }
  if (is_reading_paused_) WaitForFrames();
  if (!IsBlocked()) return;

  output_queue_.front() = output_queue_.front().Slice(byte_count, output_queue_.front().size() - byte_count);
  connection_->WaitWritable([this] {
    FlushOutput();
    if (!IsBlocked() && on_unblocked_) std::exchange(on_unblocked_, nullptr)();
  });
}

void Channel::Close(const Error& error) {
  if (!connection_) return;
  connection_.reset();
  pacing_timer_.reset();
  output_queue_.clear();
  queued_byte_count_ = 0;
  handler_->OnClosed(error);
}

}  // namespace stripecast
