#pragma once

#include <string>

// Checks of the addresses in a configuration file. They resolve no name.
namespace stripecast {

// Is passed to the visitor of an options struct after a string, or an array of strings.
struct StringSyntax {
  bool (*is_valid)(const std::string&);
  const char* description;  // Follows "expected".
};

bool IsHostOrEmpty(const std::string& text);
bool IsListenAddress(const std::string& text);
bool IsServerAddress(const std::string& text);
bool IsHttpServer(const std::string& text);
bool IsOriginOrEmpty(const std::string& text);

inline constexpr StringSyntax kHostSyntax{IsHostOrEmpty, "a host name or IP address, without a scheme or port"};
inline constexpr StringSyntax kListenSyntax{IsListenAddress, R"("HOST:PORT", such as "0.0.0.0:7410")"};
inline constexpr StringSyntax kServerSyntax{IsServerAddress, R"("HOST:PORT", without a scheme)"};
inline constexpr StringSyntax kHttpServerSyntax{IsHttpServer, R"("HOST:PORT", or an HTTP or HTTPS URL without a path)"};
inline constexpr StringSyntax kOriginSyntax{IsOriginOrEmpty,
                                            R"(a URL without a path, such as "https://storage-1.example.net:7413")"};

}  // namespace stripecast
