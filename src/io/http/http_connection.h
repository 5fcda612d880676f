#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "io/http/http.h"

namespace stripecast {

template <bool kIsRequest>
using HttpParser = boost::beast::http::parser<kIsRequest, boost::beast::http::string_body>;

// Reads and writes HTTP/1.1 messages on a connection, for both the server and the client. No method waits: the caller
// repeats a call that returned false when the connection is ready.
class HttpConnection {
 public:
  // Which thread may encrypt and send the output: only the caller's, or also an I/O thread.
  enum class WriteThread : uint8_t { kCaller, kAny };

  explicit HttpConnection(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}

  // Feeds a bounded part of the available input to `parser`, and returns whether the message is complete. A malformed
  // message is kInvalidArgument, and one over the parser's limits is kResourceExhausted. A parser that is not eager
  // stops after the header, which then counts as complete.
  template <bool kIsRequest>
  Result<bool> ReadMessage(HttpParser<kIsRequest>& parser);

  // Buffers the input that follows the current message, and returns whether there is room for more.
  Result<bool> ReadAhead();

  void DiscardInput() { input_.clear(); }

  // Sets the next message to write. `head` comes from FormatHttpHead. `body_parts` are not copied.
  void SetOutput(std::string_view head, std::vector<Buffer> body_parts);
  void AppendOutput(Buffer body_part) { output_.push_back(std::move(body_part)); }
  // Returns whether the output is completely written.
  Result<bool> FlushOutput(WriteThread thread = WriteThread::kCaller);
  [[nodiscard]] size_t GetOutputLength() const;

  [[nodiscard]] bool has_buffered_input() const { return !input_.empty(); }
  [[nodiscard]] Connection& connection() const { return *connection_; }

 private:
  std::unique_ptr<Connection> connection_;
  std::string input_;
  size_t header_length_ = 0;
  std::vector<Buffer> output_;
};

// Returns the start line, the headers with any `content_length`, and the blank line. Fails if any contains a line
// break.
Result<std::string> FormatHttpHead(std::string_view start_line, const StringMap& headers,
                                   std::optional<size_t> content_length);

// Lowercases the names and joins the values of repeated fields.
StringMap ToHeaderMap(const boost::beast::http::fields& fields);

}  // namespace stripecast
