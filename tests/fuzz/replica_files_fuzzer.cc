#include "node/storage/record_file.h"
#include "node/storage/replica_file.h"
#include "tests/fuzz/fuzzer.h"

namespace stripecast {

// `input` is used as a file name, as a whole file, and as both a record and the bytes after it.
void TestInput(ByteSpan input) {
  constexpr std::string_view kFormat = "format";
  const std::string text(AsText(input));
  if (const auto file = ReplicaFile::ParseName(text))
    CheckProperty(file->GetPath() == fmt::format("{}/{}", kReplicaDirectory, text));
  std::ignore = ParseRecordFile(input, kFormat);

  std::string file = EncodeFileHeader(kFormat);
  AppendRecord(text, file);
  file += text;
  CheckProperty(ParseRecordFile(AsBytes(file), kFormat).value().records.at(0) == text);
}

}  // namespace stripecast
