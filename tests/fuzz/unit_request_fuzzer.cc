#include "node/http/unit_request.h"
#include "tests/fuzz/fuzzer.h"

namespace stripecast {

// `input` is a request target, and optionally a line break and a Range header.
void TestInput(ByteSpan input) {
  const std::string_view text = AsText(input);
  const size_t break_index = text.find('\n');
  const std::string_view header = break_index == std::string_view::npos ? "" : text.substr(break_index + 1);
  const auto request = UnitRequest::Parse(text.substr(0, break_index), header);
  if (!request) return CheckProperty(request.error().message.size() < 1024);

  const TimePoint now(1h);
  CheckProperty(RequestUrgency{now, request->deadline}.GetPriority(now).deadline >= now);
  if (!request->range) return;
  for (const size_t length : {size_t{1}, size_t{1000}, size_t{32} << 20}) {
    const auto range = request->range->Resolve(length);
    CheckProperty(!range || (range->begin < range->end && range->end <= length));
  }
}

}  // namespace stripecast
