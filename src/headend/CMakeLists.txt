stripecast_add_subdirectories(api cluster)
stripecast_add_library(placement_policy DIRECTORIES placement/policy DEPENDS stripecast_erasure)
stripecast_add_library(headend_jobs DIRECTORIES jobs DEPENDS stripecast_headend_cluster)
stripecast_add_library(headend_catalog DIRECTORIES catalog placement recovery
                       DEPENDS stripecast_placement_policy stripecast_headend_jobs absl::btree absl::time ICU::i18n
                       TEST_DEPENDS stripecast_simulation)
target_link_libraries(stripecast_headend_catalog PRIVATE stripecast_media)  # For the messages of media descriptions.
find_package(ICU REQUIRED COMPONENTS uc)
stripecast_add_library(headend_streams DIRECTORIES accounts admission streams viewing
                       DEPENDS stripecast_headend_catalog ICU::uc
                       TEST_DEPENDS stripecast_client_api stripecast_node_push stripecast_simulation)
stripecast_add_library(headend DEPENDS stripecast_headend_streams)
