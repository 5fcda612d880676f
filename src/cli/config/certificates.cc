#include "cli/config/certificates.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "base/buffer.h"
#include "base/exceptions.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

constexpr int kAuthorityValidityDays = 20 * 365;

struct Identity {
  std::shared_ptr<EVP_PKEY> key;
  std::shared_ptr<X509> certificate;
};

void CheckOpenSsl(bool is_ok) {
  if (!is_ok) ThrowError("cannot create a certificate: {}", ERR_error_string(ERR_get_error(), nullptr));
}

// Returns a new key and its certificate, which has no issuer or signature yet. `name` is the organizational unit,
// because etcd's JSON API refuses a client certificate that has a common name.
Identity GenerateIdentity(const std::string& name, int validity_days) {
  Identity identity{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
  X509* certificate = identity.certificate.get();
  uint64_t serial_number = 0;
  CheckOpenSsl(identity.key && certificate && X509_set_version(certificate, X509_VERSION_3) &&
               RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1 &&
               ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
               X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&  // A day of clock skew.
               X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) &&
               X509_set_pubkey(certificate, identity.key.get()) &&
               X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "OU", MBSTRING_UTF8, AsBytes(name).data(),
                                          -1, -1, 0));
  return identity;
}

void SignCertificate(X509* certificate, const Identity& issuer, std::vector<std::pair<int, std::string>> extensions) {
  CheckOpenSsl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  X509V3_CTX context = {};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()),
                                                    X509_EXTENSION_free);
    CheckOpenSsl(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  CheckOpenSsl(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

std::string EncodePem(auto write_pem) {
  const std::shared_ptr<BIO> memory(BIO_new(BIO_s_mem()), BIO_free);
  CheckOpenSsl(write_pem(memory.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return {data, size};
}

// `stem` is a path without the extension.
void WriteIdentity(const std::string& stem, const Identity& identity) {
  CreateSecretFile(stem + ".key", EncodePem([&](BIO* output) {
                     return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
                   }));
  WriteFileAtomically(stem + ".crt",
                      EncodePem([&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); }));
}

// During a change of authority, the certificate file has several certificates.
Identity ReadIdentity(const std::string& stem) {
  const auto open_pem = [](const std::string& pem) {
    return std::shared_ptr<BIO>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  };
  const std::string certificates_pem = ReadSmallFile(stem + ".crt");
  const std::string key_pem = ReadSmallFile(stem + ".key");
  Identity identity;
  identity.key.reset(PEM_read_bio_PrivateKey(open_pem(key_pem).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  if (!identity.key) ThrowError("{}.key is not valid PEM", stem);
  const std::shared_ptr<BIO> certificates = open_pem(certificates_pem);
  do {
    identity.certificate.reset(PEM_read_bio_X509(certificates.get(), nullptr, nullptr, nullptr), X509_free);
    if (!identity.certificate) ThrowError("{0}.crt is not valid PEM, or has no certificate of the key {0}.key", stem);
  } while (X509_check_private_key(identity.certificate.get(), identity.key.get()) != 1);
  return identity;
}

bool IsAlphanumericOr(std::string_view text, std::string_view other_characters) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || other_characters.contains(character);
  });
}

std::string FormatAlternativeName(const std::string& host) {
  if (std::shared_ptr<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free)) return "IP:" + host;
  if (!IsAlphanumericOr(host, ".-*")) ThrowError("invalid host \"{}\": expected a DNS name or an IP address", host);
  return "DNS:" + host;
}

}  // namespace

void CreateCertificateAuthority(const std::filesystem::path& directory) {
  CheckFileIsAbsent(directory / "ca.crt");
  const Identity authority = GenerateIdentity("Stripecast CA", kAuthorityValidityDays);
  SignCertificate(authority.certificate.get(), authority,
                  {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}});
  std::filesystem::create_directories(directory);
  WriteIdentity(directory / "ca", authority);
}

void IssueCertificate(const std::filesystem::path& directory, const std::string& name,
                      const std::vector<std::string>& hosts, int validity_days) {
  if (!IsAlphanumericOr(name, ".-_") || name.size() > ub_organization_unit_name) {
    ThrowError("invalid certificate name \"{}\": expected up to 64 letters, digits, '.', '-' or '_'", name);
  }
  std::vector<std::string> alternative_names;
  std::ranges::transform(hosts, std::back_inserter(alternative_names), FormatAlternativeName);
  const Identity server = GenerateIdentity(name, validity_days);
  // etcd presents its server certificate as a client, to its peers and to its own gRPC service.
  SignCertificate(server.certificate.get(), ReadIdentity(directory / "ca"),
                  {{NID_basic_constraints, "critical,CA:FALSE"},
                   {NID_key_usage, "critical,digitalSignature"},
                   {NID_ext_key_usage, "serverAuth,clientAuth"},
                   {NID_subject_alt_name, fmt::to_string(fmt::join(alternative_names, ","))}});
  WriteIdentity(directory / name, server);
}

}  // namespace stripecast
