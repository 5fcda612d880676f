#include "io/http/http_session.h"

#include "io/http/http_router.h"

namespace stripecast {
namespace {

namespace http = boost::beast::http;

// Closing a socket with unread input resets the connection, so a client gets this long to read a rejection.
constexpr Duration kRejectionLingerTime = 1s;
// A handler gets this long to respond to a client whose input has ended.
constexpr Duration kHalfCloseTimeout = 5s;

}  // namespace

HttpSession::HttpSession(EventLoop& loop, std::unique_ptr<Connection> connection, const HandlerFactory& create_handler,
                         Callback<ClientKey> on_authenticated, Callback<> destroy)
    : loop_(loop),
      http_(std::move(connection)),
      on_authenticated_(std::move(on_authenticated)),
      close_timer_(loop.CreateTimer(std::move(destroy))),
      handler_(create_handler(*this)) {
  WaitForRequest();
}

HttpSession::~HttpSession() {
  if (is_aborted_) *is_aborted_ = true;
}

void HttpSession::WaitForRequest() {
  parser_ = std::make_unique<HttpParser<true>>();
  parser_->body_limit(kMaxHttpRequestBodyLength);
  is_head_request_ = false;
  SetTimeout(kHttpIdleTimeout);
  if (http_.has_buffered_input()) return loop_.Post(lifetime_.Bind([this] { ReadRequest(); }));
  WaitForInput(&HttpSession::ReadRequest);
}

void HttpSession::WaitForInput(void (HttpSession::*on_input)()) {
  on_input_ = on_input;
  if (std::exchange(is_waiting_for_input_, true)) return;
  http_.connection().WaitReadable([this] {
    is_waiting_for_input_ = false;
    if (on_input_ != nullptr) std::invoke(std::exchange(on_input_, nullptr), this);
  });
}

void HttpSession::DetectAbort() {
  const auto has_room = http_.ReadAhead();
  if (has_room) {
    if (*has_room) WaitForInput(&HttpSession::DetectAbort);
    return;
  }
  *is_aborted_ = true;
  SetTimeout(kHalfCloseTimeout);  // A client that has only ended its output may still get a response.
  handler_->OnInputEnded();
}

void HttpSession::DiscardInput() {
  http_.DiscardInput();
  if (http_.ReadAhead()) WaitForInput(&HttpSession::DiscardInput);
}

void HttpSession::AuthenticateRequest() {
  const auto& message = parser_->get();
  const bool is_long = parser_->content_length().value_or(0) > kMaxAnonymousBodyLength;
  if (!is_authenticated_ || is_long || parser_->chunked()) {
    const auto client = handler_->Authenticate({message.method_string(), message.target(), ToHeaderMap(message)});
    is_authenticated_ = client.has_value();
    if (client) {
      http_.connection().MarkAuthenticated();
      on_authenticated_(*client);
    }
  }
  if (!is_authenticated_ && is_long)
    return RejectRequest({ErrorCode::kResourceExhausted, "the request has no valid credential"});
  if (!is_authenticated_) parser_->body_limit(kMaxAnonymousBodyLength);
  parser_->eager(true);
  ReadRequest();
}

void HttpSession::ReadRequest() {
  if (is_closed_) return;
  idle_start_time_ = TimePoint::max();
  const auto is_complete = http_.ReadMessage(*parser_);
  if (!is_complete) return RejectRequest(is_complete.error());
  if (*is_complete) return parser_->eager() ? DispatchRequest(parser_->release()) : AuthenticateRequest();
  if (parser_->is_header_done() && parser_->get().erase(http::field::expect) > 0) {
    http_.SetOutput("HTTP/1.1 100 Continue\r\n\r\n", {});
    return WriteOutput([this] { ReadRequest(); });
  }
  WaitForInput(&HttpSession::ReadRequest);
}

void HttpSession::RejectRequest(const Error& error) {
  if (error.code == ErrorCode::kUnavailable) return SetTimeout({});
  close_delay_ = kRejectionLingerTime;
  if (error.code == ErrorCode::kInvalidArgument)
    return SendResponse(MakeProtocolErrorResponse(400, "invalid_argument", error.message));
  SendResponse(MakeProtocolErrorResponse(
      413, "invalid_argument",
      fmt::format("{}; the limits are {} bytes of headers and {} bytes of body, or {} without a credential",
                  error.message, kMaxHttpHeaderLength, kMaxHttpRequestBodyLength, kMaxAnonymousBodyLength)));
}

void HttpSession::DispatchRequest(http::request<http::string_body> message) {
  if (!message.keep_alive()) close_delay_ = Duration::zero();
  is_head_request_ = message.method() == http::verb::head;
  SetTimeout(kHttpHandlerTimeout);
  is_aborted_ = std::make_shared<std::atomic<bool>>(false);
  const TimePoint receive_time = loop_.Now();
  DetectAbort();  // After a pause of this process, the end of the connection may already follow the request.
  if (is_closed_) return;
  handler_->HandleRequest({message.method_string(),
                           message.target(),
                           ToHeaderMap(message),
                           std::move(message.body()),
                           {},
                           is_aborted_,
                           receive_time});
}

Result<std::string> HttpSession::FormatHead(unsigned status, StringMap headers, size_t content_length) const {
  headers["connection"] = close_delay_ ? "close" : "keep-alive";
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  // A handler may answer HEAD without building the body, whose length is then unknown (RFC 9110, section 8.6).
  const bool has_length = status != 204 && status != 304 && (content_length > 0 || !is_head_request_);
  return FormatHttpHead(fmt::format("HTTP/1.1 {} {}", status, reason), headers,
                        has_length ? std::optional(content_length) : std::nullopt);
}

void HttpSession::SendResponse(HttpResponse response) {
  if (is_closed_) return;
  StopAbortDetection();
  response.body_parts.insert(response.body_parts.begin(), std::move(response.body));
  size_t content_length = 0;
  for (const Buffer& part : response.body_parts) content_length += part.size();
  const auto head = FormatHead(response.status, std::move(response.headers), content_length);
  if (!head) return SendResponse(MakeProtocolErrorResponse(500, "internal", head.error().message));
  if (is_head_request_ || response.status == 204 || response.status == 304) response.body_parts.clear();
  http_.SetOutput(*head, std::move(response.body_parts));
  write_timeout_ = response.write_timeout;
  output_reservation_ = std::move(response.reservation);
  WriteOutput([this] { FinishResponse(); });
}

size_t HttpSession::StartResponse(unsigned status, StringMap headers, size_t content_length) {
  const auto head = FormatHead(status, std::move(headers), content_length);
  if (!head) {
    Abort();
    return 0;
  }
  http_.SetOutput(*head, {});
  missing_body_length_ = is_head_request_ ? 0 : content_length;
  return head->size();
}

void HttpSession::SendBodyPart(Buffer part) {
  if (is_closed_) return;
  missing_body_length_ -= part.size();
  http_.AppendOutput(std::move(part));
  if (!is_blocked_) WriteBodyParts();
}

void HttpSession::Abort() {
  if (is_closed_) return;
  http_.connection().EnableResetOnClose();
  SetTimeout({});
  is_closed_ = true;
}

void HttpSession::CloseIfIdle(Duration min_duration) {
  if (idle_start_time_ <= loop_.Now() - min_duration) SetTimeout({});
}

void HttpSession::CloseAfterResponse() {
  close_delay_ = Duration::zero();
  if (http_.GetOutputLength() > 0 || missing_body_length_ > 0) return;
  SetTimeout({});
  is_closed_ = true;
}

SendStatistics HttpSession::GetSendStatistics() const {
  SendStatistics statistics = http_.connection().GetSendStatistics();
  statistics.unsent_bytes += http_.GetOutputLength();
  return statistics;
}

void HttpSession::WriteOutput(Callback<> on_written) {
  const auto is_written = http_.FlushOutput();
  if (!is_written) return SetTimeout({});
  if (*is_written) return on_written();
  SetTimeout(write_timeout_);
  http_.connection().WaitWritable(
      [this, on_written = std::move(on_written)]() mutable { WriteOutput(std::move(on_written)); });
}

void HttpSession::WriteBodyParts() {
  if (is_closed_) return;
  const auto is_written = http_.FlushOutput(HttpConnection::WriteThread::kAny);
  if (!is_written) return Abort();
  SetTimeout(kHttpIdleTimeout);
  is_blocked_ = !*is_written;
  if (is_blocked_) {
    return http_.connection().WaitWritable([this] {
      WriteBodyParts();
      if (!IsBlocked() && on_unblocked_) std::exchange(on_unblocked_, nullptr)();
    });
  }
  if (missing_body_length_ > 0) return;
  StopAbortDetection();
  FinishResponse();
}

void HttpSession::StopAbortDetection() {
  is_aborted_.reset();
  on_input_ = nullptr;
}

void HttpSession::FinishResponse() {
  output_reservation_.reset();
  write_timeout_ = kHttpIdleTimeout;
  handler_->OnResponseSent();
  idle_start_time_ = loop_.Now();
  if (!close_delay_) return WaitForRequest();
  SetTimeout(*close_delay_);
  WaitForInput(&HttpSession::DiscardInput);
}

void HttpSession::SetTimeout(Duration timeout) {
  if (!is_closed_) close_timer_->StartAfter(timeout);
}

}  // namespace stripecast
