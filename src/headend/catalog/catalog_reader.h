#pragma once

#include "headend/catalog/catalog_index.h"
#include "io/semaphore.h"
#include "metadata/key_value_store.h"

namespace stripecast {

constexpr uint32_t kCatalogFormatVersion = 4;
// It sorts after every record, so one range read returns the latest changes and the state.
constexpr const char* kCatalogStateKey = "catalog/state";

std::string GetCatalogRecordKey(uint64_t sequence);

// The catalog at one revision of the store, relative to a sequence number.
struct CatalogChanges {
  proto::CatalogState state;
  std::string state_value;  // The stored form of `state`; empty if the key does not exist.
  RangeResult first_page;   // Of the records with later sequence numbers.
};

// Reads the catalog's keys (docs/formats/catalog.md). Few changes take one request. A long range of records is bisected
// and its pages are read concurrently, because etcd encodes a page on one core and scans the whole range for each page.
// Not thread-safe.
class CatalogReader {
 public:
  CatalogReader(EventLoop& loop, KeyValueStore& store);

  Task<CatalogChanges> ReadChanges(uint64_t known_sequence);
  // Puts every changed record in `index`, in any order. After a failure, `index` has some of them.
  Task<> ApplyChanges(const CatalogChanges& changes, CatalogIndex& index);

 private:
  // Applies `page` and the records after it, up to `end_sequence`, which is exclusive.
  Task<> ApplyPages(RangeResult page, uint64_t end_sequence, CatalogIndex& index);
  Task<> ApplyRange(uint64_t first_sequence, uint64_t end_sequence, Revision revision, CatalogIndex& index);
  Task<RangeResult> ReadPage(std::string start_key, std::string end_key, Revision revision);

  KeyValueStore& store_;
  Semaphore read_permits_;
};

}  // namespace stripecast
