#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/ids.h"
#include "erasure/unit_source.h"

namespace stripecast {

constexpr Duration kGeneratedUnitDuration = 2s;

// A pseudo-random title. Each unit is a pure function of the fields, so any process can regenerate it.
struct GeneratedTitle {
  uint32_t index = 0;
  uint64_t seed = 0;
  UnitIndex unit_count = 0;
  double mean_unit_length = 0;
  double peak_ratio = 1;
  double mean_scene_s = 0;  // With 0, the units' lengths are independent.

  [[nodiscard]] std::string GetName() const;
  [[nodiscard]] uint64_t ComputeLength() const;
  [[nodiscard]] size_t ComputeUnitLength(UnitIndex unit) const;
  [[nodiscard]] Buffer GenerateUnit(UnitIndex unit) const;
  [[nodiscard]] std::unique_ptr<UnitSource> OpenSource() const;
};

// The titles of a scenario. Indexes from title_count() on are the titles of its ingest events.
class Library {
 public:
  explicit Library(const nlohmann::json& scenario);

  [[nodiscard]] uint32_t title_count() const { return title_count_; }
  [[nodiscard]] double min_bitrate_mbit() const { return bitrate_mbit_[0]; }
  [[nodiscard]] GeneratedTitle GetTitle(uint32_t index) const;

  // Writes each unit's length and checksum for the checker; see docs/formats/history.md.
  void WriteChecksums(const std::filesystem::path& path, unsigned thread_count) const;

 private:
  uint64_t seed_;
  uint32_t title_count_;
  std::array<double, 2> duration_s_;
  std::array<double, 2> bitrate_mbit_;
  double peak_ratio_;
  double mean_scene_s_;
};

}  // namespace stripecast
