#pragma once

#include "tools/load/media/sample_reader.h"

namespace stripecast {

// Compares the export of one rendition with the generator's title: opaque units byte for byte, and MP4 sample by
// sample.
class ExportComparison {
 public:
  // `title` must outlive the comparison.
  ExportComparison(const GeneratedTitle& title, GeneratedTrack rendition) : title_(title), rendition_(rendition) {}

  void AppendUnit(ByteSpan bytes);
  // Returns the first difference. Unless `is_complete`, the export may have ended after any unit.
  Result<> FindDifference(bool is_complete);

 private:
  Result<> CompareSamples(bool is_complete);

  const GeneratedTitle& title_;
  GeneratedTrack rendition_;
  SampleReader reader_{title_.layout};
  UnitIndex unit_count_ = 0;
  std::optional<UnitIndex> wrong_unit_;
};

}  // namespace stripecast
