#include "cli/commands/commands.h"
#include "cli/config/certificates.h"
#include "cli/config/files.h"

namespace stripecast {
namespace {

std::filesystem::path GetKeyFile(const CommandContext& context) {
  const std::string key_file = context.LoadConfig().key_file;
  if (key_file.empty()) ThrowError("no key file is selected: pass --key-file FILE or --cluster DIRECTORY");
  return std::filesystem::absolute(key_file);
}

// Prints no secret.
void PrintKeys(const CommandContext& context, const KeyRing& keys) {
  std::vector<uint32_t> key_ids;
  for (const auto& [key_id, key] : keys.keys) key_ids.push_back(key_id);
  context.PrintResult(
      {{"cluster_id", keys.cluster_id}, {"key_ids", key_ids}, {"active_key_id", keys.active_key_id}},
      fmt::format("Cluster {}: keys {}; key {} signs", keys.cluster_id, fmt::join(key_ids, ", "), keys.active_key_id));
}

void EditKeyFile(const CommandContext& context, const std::function<void(KeyRing&)>& edit) {
  const std::filesystem::path key_file = GetKeyFile(context);
  const DirectoryLock lock(key_file.parent_path());
  KeyRing keys = ReadKeyFile(key_file);
  edit(keys);
  WriteFileAtomically(key_file, keys.Serialize(), kSecretFileMode);
  WriteGatewayKeyFile(key_file);
  PrintKeys(context, keys);
}

struct GenerateKeysCommand {
  static void Run(CommandContext& context) {
    const KeyRing keys = KeyRing::Generate();
    CheckFileIsAbsent(GetKeyFile(context));
    CheckFileIsAbsent(GetGatewayKeyPath(GetKeyFile(context)));
    CreateSecretFile(GetKeyFile(context), keys.Serialize());
    WriteGatewayKeyFile(GetKeyFile(context));
    PrintKeys(context, keys);
  }
};

struct ListKeysCommand {
  static void Run(CommandContext& context) { PrintKeys(context, ReadKeyFile(GetKeyFile(context))); }
};

struct AddKeyCommand {
  static void Run(CommandContext& context) { EditKeyFile(context, &KeyRing::AddKey); }
};

struct KeyCommand {
  void AddOptions(CLI::App& app) { app.add_option("KEY_ID", key_id, "From `stripecast keys list`")->required(); }

  void CheckKeyExists(const KeyRing& keys) const {
    if (!keys.keys.contains(key_id)) ThrowError("the key file has no key {}", key_id);
  }

  uint32_t key_id = 0;
};

struct ActivateKeyCommand : KeyCommand {
  void Run(CommandContext& context) const {
    EditKeyFile(context, [&](KeyRing& keys) {
      CheckKeyExists(keys);
      keys.active_key_id = key_id;
    });
  }
};

struct RemoveKeyCommand : KeyCommand {
  void Run(CommandContext& context) const {
    EditKeyFile(context, [&](KeyRing& keys) {
      CheckKeyExists(keys);
      if (key_id == keys.active_key_id) ThrowError("key {} is active; activate another key first", key_id);
      keys.RemoveKey(key_id);
    });
  }
};

struct TokenCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("ROLE", role_name, "backend admits viewers, ingest saves titles, admin does both and operates")
        ->required()
        ->check(CLI::IsMember({"backend", "ingest", "admin"}));
  }

  void Run(CommandContext& context) const {
    const std::string token = IssueToken(ReadKeyFile(GetKeyFile(context)), GetValueOrThrow(ParseRole(role_name)));
    context.PrintResult({{"role", role_name}, {"token", token}}, token);
  }

  std::string role_name;
};

struct CreateAuthorityCommand {
  void AddOptions(CLI::App& app) { app.add_option("DIRECTORY", directory, "Gets ca.crt and ca.key")->required(); }

  void Run(CommandContext& context) const {
    CreateCertificateAuthority(directory);
    context.PrintResult({{"ca_file", directory + "/ca.crt"}},
                        fmt::format("Wrote {0}/ca.crt and {0}/ca.key", directory));
  }

  std::string directory;
};

struct IssueCertificateCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("DIRECTORY", directory, "The authority's directory; gets NAME.crt and NAME.key")->required();
    app.add_option("--name", name, "The server's name")->required();
    app.add_option("--host", hosts, "Each DNS name or IP address at which the server is reached")->required();
    app.add_option("--days", validity_days, "The validity period [825]")->check(MakeRangeValidator(1, 7300));
  }

  void Run(CommandContext& context) const {
    IssueCertificate(directory, name, hosts, validity_days);
    const std::string stem = directory + "/" + name;
    context.PrintResult({{"certificate_file", stem + ".crt"}, {"private_key_file", stem + ".key"}},
                        fmt::format("Wrote {0}.crt and {0}.key", stem));
  }

  std::string directory;
  std::string name;
  std::vector<std::string> hosts;
  int validity_days = 825;
};

}  // namespace

void AddCredentialCommands(CLI::App& app, CommandContext& context) {
  CLI::App& keys = AddCommandGroup(app, "keys", "Create the cluster's key file, or rotate its keys");
  AddCommand<GenerateKeysCommand>(keys, context, "generate",
                                  "Write a new cluster's --key-file, and the gateways' beside it");
  AddCommand<ListKeysCommand>(keys, context, "list", "Show the key ids");
  AddCommand<AddKeyCommand>(keys, context, "add", "Rotation step 1: add a key that verifies but does not sign");
  AddCommand<ActivateKeyCommand>(keys, context, "activate", "Rotation step 2: sign with a key that every server has");
  AddCommand<RemoveKeyCommand>(keys, context, "remove", "Rotation step 3: invalidate all that a key has signed");
  AddCommand<TokenCommand>(app, context, "token", "Print a token for a role, signed with the key file");
  CLI::App& certificates = AddCommandGroup(app, "certificates", "Create a TLS authority and server certificates");
  AddCommand<CreateAuthorityCommand>(certificates, context, "create-ca", "Create a certificate authority");
  AddCommand<IssueCertificateCommand>(certificates, context, "issue", "Issue a server certificate");
}

}  // namespace stripecast
