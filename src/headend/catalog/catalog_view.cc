#include "headend/catalog/catalog_view.h"

#include "headend/catalog/title_edits.h"
#include "protocol/title_name.h"

namespace stripecast {

Result<const proto::TitleRecord*> CatalogView::LookUpTitle(std::string_view name) const {
  const proto::TitleRecord* title = FindByName(name);
  if (title == nullptr || FindCurrentVersion(*title) == nullptr) return ExplainMissingTitle(name);
  return title;
}

Result<const proto::TitleRecord*> CatalogView::LookUpTitle(TitleId id) const {
  if (const proto::TitleRecord* title = FindById(id)) return title;
  if (const Result<> complete = CheckComplete(); !complete) return ForwardError(complete);
  return MakeError(ErrorCode::kNotFound, "no title has the id {}", FormatId(id));
}

std::unexpected<Error> CatalogView::ExplainMissingTitle(std::string_view name) const {
  const proto::TitleRecord* title = FindByName(name);
  const bool was_published = title != nullptr && title->last_version() != 0;
  Result<> known = was_published ? CheckComplete() : CheckAllTitlesAreKnown();
  if (known && was_published) known = CheckCurrentVersionIsKnown(*title);
  if (known && was_published) known = CheckTitleIsCurrent(*title);
  return known ? MakeTitleNotFoundError(name) : ForwardError(known);
}

}  // namespace stripecast
