#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace stripecast {

// A minimal certificate authority with P-256 keys, for a cluster that has no other. Private keys get mode 0600.

// Writes ca.crt and ca.key, valid for 20 years, to `directory`. Refuses to replace an authority.
void CreateCertificateAuthority(const std::filesystem::path& directory);

// Writes NAME.crt and NAME.key to `directory`, signed by the authority there. `hosts` are DNS names or IP addresses.
void IssueCertificate(const std::filesystem::path& directory, const std::string& name,
                      const std::vector<std::string>& hosts, int validity_days);

}  // namespace stripecast
