add_subdirectory(policy)
stripecast_add_library(headend_catalog DEPENDS stripecast_catalog_policy stripecast_headend_api stripecast_headend_cluster
                       stripecast_metadata absl::btree absl::flat_hash_map absl::strings
                       TEST_DEPENDS stripecast_simulation)
