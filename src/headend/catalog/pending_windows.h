// The availability windows of names without a saved title, which the catalog's stamp keeps until markers do; see
// journal/bugs/rights-closed-title-leaks.md.
#pragma once

#include <functional>
#include <string_view>

#include "base/result.h"
#include "headend/catalog/records.pb.h"

namespace stripecast {

// Each catalog transaction and each stamp on a node contains all pending windows.
constexpr int kMaxPendingWindowCount = 256;

// Stores the window and command of `title` in the stamp. Fails if its name would exceed kMaxPendingWindowCount.
Result<> AddPendingWindow(const proto::TitleRecord& title, proto::CatalogState& state);

// Gives `title` the pending window of its name, if that is of a later command than its rights. Returns whether it was.
bool ApplyPendingWindow(const proto::CatalogStamp& stamp, proto::TitleRecord& title);

// Removes the pending windows that no restore needs, of those that were stored up to `confirmed_sequence`; see
// RollbackDetector. `find_title` returns null for an unknown name, and `needs_copy` whether RightsCopier has yet to
// store a title's rights in another group. Returns whether `state` has changed.
bool RemoveObsoleteWindows(const std::function<const proto::TitleRecord*(std::string_view)>& find_title,
                           const std::function<bool(const proto::TitleRecord&)>& needs_copy,
                           uint64_t confirmed_sequence, proto::CatalogState& state);

}  // namespace stripecast
