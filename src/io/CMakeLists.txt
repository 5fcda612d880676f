stripecast_add_library(io DEPENDS stripecast_base Boost::url nlohmann_json::nlohmann_json OpenSSL::SSL Threads::Threads)
