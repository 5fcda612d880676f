#pragma once

#include "erasure/unit_source.h"
#include "tests/simulation/runtime/simulator.h"

namespace stripecast {

// Random units: the reference against which all delivered bytes are compared.
struct SyntheticTitle {
  static SyntheticTitle Generate(std::string name, Random& random);

  // The title must outlive the source.
  [[nodiscard]] std::unique_ptr<UnitSource> CreateSource() const;
  [[nodiscard]] std::string ConcatenateUnits() const;

  std::string name;
  std::vector<SourceUnit> units;
  std::string media_description;
  std::vector<Duration> start_times{0s};  // Of each unit, and then the end of the title.
  bool is_deleted = false;                // Set when its deletion is requested.
};

}  // namespace stripecast
