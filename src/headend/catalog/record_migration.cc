#include "headend/catalog/record_migration.h"

namespace stripecast {

void MigrateRecords(const CatalogContext& context) {
  // The command number is part of a marker, which therefore gets a new revision.
  const auto number_preparation = [](CatalogStore::Draft& draft) {
    if (draft.title.prepared_viewer_count() != 0 && draft.title.preparation_command() == 0) {
      draft.title.set_preparation_command(1);
    }
    return Result<>();
  };
  for (const std::string& name : context.store.index().prepared_names()) {
    if (context.store.index().FindByExactName(name)->preparation_command() != 0) continue;
    context.store.UpdateTitle(name, number_preparation, [](const Result<>&) {});
  }
}

}  // namespace stripecast
