stripecast_add_library(base DEPENDS absl::strings absl::flat_hash_map absl::flat_hash_set OpenSSL::Crypto
                                    PkgConfig::isal PkgConfig::prometheus spdlog::spdlog)
