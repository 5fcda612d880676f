#pragma once

#include "io/http/http_connection.h"

namespace stripecast {

// The server's end of one HTTP/1.1 connection. It reads the next request once the previous response is written.
// Not thread-safe.
class HttpSession {
 public:
  // The session destroys its handler when the connection ends, and never inside a call from the handler.
  class Handler {
   public:
    virtual ~Handler() = default;
    // See HttpServer::SetAuthenticator.
    virtual std::optional<ClientKey> Authenticate(const HttpRequest& request) = 0;
    // Must lead to one call of SendResponse, StartResponse or Abort. `request.parameters` is empty.
    virtual void HandleRequest(HttpRequest request) = 0;
    // The client has closed or half-closed the connection before the response. It may precede HandleRequest.
    virtual void OnInputEnded() {}
    // The session holds none of the response any more. It may run inside SendResponse and SendBodyPart.
    virtual void OnResponseSent() {}
  };
  using HandlerFactory = std::function<std::unique_ptr<Handler>(HttpSession&)>;

  // `destroy` must destroy the session. The session calls it only from its timer.
  HttpSession(EventLoop& loop, std::unique_ptr<Connection> connection, const HandlerFactory& create_handler,
              Callback<ClientKey> on_authenticated, Callback<> destroy);
  HttpSession(const HttpSession&) = delete;
  HttpSession& operator=(const HttpSession&) = delete;
  ~HttpSession();

  void SendResponse(HttpResponse response);
  // Begins a response whose body follows through SendBodyPart, and returns the length of its head. The head is written
  // with the first part. A response to HEAD takes one empty part.
  size_t StartResponse(unsigned status, StringMap headers, size_t content_length);
  // `part` is not copied, and an I/O thread may encrypt it. The connection ends if the client accepts nothing, or no
  // part follows, for kHttpIdleTimeout.
  void SendBodyPart(Buffer part);
  // Resets the connection after the current callback. Later output is dropped.
  void Abort();
  // Closes the connection after the current callback, if no byte of a request has followed the last response for
  // `min_duration`.
  void CloseIfIdle(Duration min_duration);
  // Closes the connection after the current callback, or after the rest of a partly written response. A request whose
  // response has not begun gets none, so that a proxy can repeat it.
  void CloseAfterResponse();

  // These three describe the body parts, as those of Channel describe its frames.
  [[nodiscard]] bool IsBlocked() const { return is_blocked_ || is_closed_; }
  void WaitUnblocked(Callback<> on_unblocked) { on_unblocked_ = std::move(on_unblocked); }
  [[nodiscard]] SendStatistics GetSendStatistics() const;

 private:
  void WaitForRequest();
  // Replaces the previous call's `on_input`.
  void WaitForInput(void (HttpSession::*on_input)());
  void DetectAbort();
  // Most clients read a rejection only after they have sent their whole body.
  void DiscardInput();
  // Runs between the header and the body, so that no memory is allocated for an anonymous body.
  void AuthenticateRequest();
  void ReadRequest();
  void RejectRequest(const Error& error);
  void DispatchRequest(boost::beast::http::request<boost::beast::http::string_body> message);
  [[nodiscard]] Result<std::string> FormatHead(unsigned status, StringMap headers, size_t content_length) const;
  void WriteOutput(Callback<> on_written);
  void WriteBodyParts();
  void StopAbortDetection();
  void FinishResponse();
  void SetTimeout(Duration timeout);

  EventLoop& loop_;
  HttpConnection http_;
  Callback<ClientKey> on_authenticated_;
  void (HttpSession::*on_input_)() = nullptr;
  bool is_waiting_for_input_ = false;
  bool is_authenticated_ = false;
  std::shared_ptr<std::atomic<bool>> is_aborted_;  // Set while a handler has not responded.
  std::shared_ptr<void> output_reservation_;
  Duration write_timeout_ = kHttpIdleTimeout;
  std::unique_ptr<HttpParser<true>> parser_;
  TimePoint idle_start_time_ = TimePoint::max();  // Set from the end of a response to the next input.
  bool is_head_request_ = false;
  size_t missing_body_length_ = 0;  // What SendBodyPart has yet to get.
  bool is_blocked_ = false;
  bool is_closed_ = false;  // By Abort.
  Callback<> on_unblocked_;
  std::optional<Duration> close_delay_;  // Set if the connection ends after the current response.
  std::unique_ptr<Timer> close_timer_;
  std::unique_ptr<Handler> handler_;
  Lifetime lifetime_;
};

}  // namespace stripecast
