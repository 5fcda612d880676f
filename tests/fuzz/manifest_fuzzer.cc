#include "erasure/manifest.h"
#include "tests/fuzz/fuzzer.h"

namespace stripecast {

void TestInput(ByteSpan input) {
  const auto manifest = Manifest::Parse(input);
  if (!manifest) return;
  const std::string serialized = manifest->Serialize();
  CheckProperty(Manifest::Parse(AsBytes(serialized)).value().Serialize() == serialized);
  const Timeline& timeline = manifest->timeline;
  for (UnitIndex unit = 0; unit < manifest->unit_count(); ++unit) {
    CheckProperty(manifest->unit_lengths.at(unit) <= kMaxUnitLength);
    CheckProperty(timeline.FindUnit(timeline.GetStartTime(unit)) == unit);
    CheckProperty(timeline.FindPreRollStart(unit) <= unit);
    CheckProperty(timeline.GetReleaseTime(unit) <= timeline.GetStartTime(unit));
  }
}

}  // namespace stripecast
