#include "tests/simulation/system/synthetic_title.h"

#include <algorithm>

namespace stripecast {
namespace {

class SyntheticSource final : public UnitSource {
 public:
  explicit SyntheticSource(const SyntheticTitle& title) : title_(title) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (next_index_ == title_.units.size()) return std::nullopt;
    return title_.units[next_index_++];
  }
  SourceSummary GetSummary() override { return {.media_description = title_.media_description}; }
  [[nodiscard]] uint64_t EstimateLength() const override { return title_.ConcatenateUnits().size(); }

 private:
  const SyntheticTitle& title_;
  size_t next_index_ = 0;
};

}  // namespace

SyntheticTitle SyntheticTitle::Generate(std::string name, Random& random) {
  SyntheticTitle title{std::move(name)};
  const uint64_t max_length = random.DrawBoolean(0.7) ? 2000 : 20000;
  const bool is_irregular = random.DrawBoolean(0.3);
  title.units.resize(random.DrawInteger(1, 50));
  for (SourceUnit& unit : title.units) {
    unit.data = Buffer::Allocate(random.DrawInteger(max_length / 4, max_length));
    std::ranges::generate(unit.data.mutable_span(), [&] { return random.Generate(); });
    unit.duration = is_irregular ? random.DrawDuration(500ms, 3s) : 2s;
    unit.starts_on_keyframe = !is_irregular || &unit == title.units.data() || random.DrawBoolean(0.6);
    title.start_times.push_back(title.start_times.back() + unit.duration);
  }
  return title;
}

std::unique_ptr<UnitSource> SyntheticTitle::CreateSource() const { return std::make_unique<SyntheticSource>(*this); }

std::string SyntheticTitle::ConcatenateUnits() const {
  std::string bytes;
  for (const SourceUnit& unit : units) bytes += AsText(unit.data.span());
  return bytes;
}

}  // namespace stripecast
