stripecast_add_library(base DEPENDS absl::strings absl::flat_hash_map absl::flat_hash_set nlohmann_json::nlohmann_json OpenSSL::Crypto
                                    PkgConfig::isal PkgConfig::prometheus spdlog::spdlog)
