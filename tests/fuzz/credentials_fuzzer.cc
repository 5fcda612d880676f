#include "auth/credentials.h"
#include "tests/fuzz/fuzzer.h"

namespace stripecast {

// `input` is used as a key file, as a credential, and as the payload of a correctly signed one.
void TestInput(ByteSpan input) {
  const std::string_view text = AsText(input);
  if (const auto parsed = KeyRing::Parse(text))
    CheckProperty(KeyRing::Parse(parsed->Serialize()).value().Serialize() == parsed->Serialize());

  static const KeyRing kKeys = KeyRing::Generate();
  CheckProperty(!VerifyToken(kKeys, text) && !VerifyTicket(kKeys, text, {}));
  std::ignore = ReadUnverifiedTicket(text);

  const std::string signed_text = kKeys.Sign("ticket", text);
  CheckProperty(kKeys.Verify("ticket", signed_text) == text);
  std::ignore = ReadUnverifiedTicket(signed_text);
}

}  // namespace stripecast
