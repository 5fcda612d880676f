stripecast_add_library(io DIRECTORIES . disk http net tls
                       DEPENDS stripecast_base Boost::url ev IPSec_MB nlohmann_json::nlohmann_json OpenSSL::SSL Threads::Threads)
