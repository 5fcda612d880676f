#include <sys/mman.h>
#include <unistd.h>

#include "erasure/manifest.h"
#include "media/media_file.h"
#include "tests/fuzz/fuzzer.h"

namespace stripecast {

void TestInput(ByteSpan input) {
  static const int kDescriptor = memfd_create("media", 0);
  CheckProperty(ftruncate(kDescriptor, 0) == 0 &&
                pwrite(kDescriptor, input.data(), input.size(), 0) == std::ssize(input));
  const auto source = OpenMediaInput({.streams = {TrackInput::ForFile(fmt::format("/proc/self/fd/{}", kDescriptor))}});
  if (!source) return;
  for (auto unit = (*source)->ReadUnit(); unit && *unit; unit = (*source)->ReadUnit()) {
    CheckProperty((*unit)->duration > 0s && !(*unit)->data.empty() && (*unit)->data.size() <= kMaxUnitLength);
  }
}

}  // namespace stripecast
