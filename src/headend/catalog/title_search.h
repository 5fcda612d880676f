#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace stripecast {

// A set of title names in natural order, as a person sorts them: by Unicode's collation, with numbers by their values.
// It finds the names that contain each word of a text, in any order and whatever their case and accents.
class TitleSearch {
 public:
  // Bounds the work of one query to about a millisecond.
  static constexpr size_t kMaxExaminedCount = 100'000;

  struct Page {
    // Valid until the set changes.
    std::vector<std::string_view> names;
    // The `after` of the next page, or empty on the last one. It need not be the last of `names`.
    std::string_view next_after;
  };

  using NameFilter = std::function<bool(std::string_view name)>;

  void AddName(const std::string& name);
  void RemoveName(const std::string& name);

  // Returns up to `limit` > 0 names that follow `after`, which need not be in the set. A `text` without words
  // matches every name. A name must also pass `filter`, unless that is empty.
  [[nodiscard]] Page FindNames(std::string_view text, std::string_view after, size_t limit,
                               const NameFilter& filter = {}) const;

 private:
  struct Entry {
    // A bit for each pair of adjacent bytes in `folded_name`. Most names are rejected by it alone.
    uint64_t signature = 0;
    std::string folded_name;
    std::string name;
  };

  absl::btree_map<std::string, Entry> entries_;  // By sort key.
};

}  // namespace stripecast
