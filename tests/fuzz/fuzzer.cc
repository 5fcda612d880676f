#include "tests/fuzz/fuzzer.h"

#include <fmt/format.h>

namespace stripecast {

void CheckProperty(bool holds, std::source_location location) {
  if (holds) return;
  fmt::print(stderr, "{}:{}: the property does not hold\n", location.file_name(), location.line());
  std::abort();
}

}  // namespace stripecast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripecast::TestInput({data, size});
  return 0;
}
