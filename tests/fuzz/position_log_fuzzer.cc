#include "node/positions/position_frame.h"
#include "node/positions/position_log.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {

// Recovers a log whose one file is `input`, and whose other file has it as a frame with a valid checksum.
void TestInput(ByteSpan input) {
  SimulatedWorld world;
  SimulatedProcess process(world, "node");
  SimulatedFileSystem& files = process.host().file_system;
  CheckProperty(files.CreateDirectory(kPositionDirectory) && files.Write("positions/log-0", 0, input));
  if (proto::PositionFrame frame; frame.ParseFromString(std::string(AsText(input)))) {
    CheckProperty(files.Write("positions/log-1", 0, AsBytes(EncodePositionFrame(frame, {}))).has_value());
  }
  PositionLog log(process.loop(), process.disk());
  const Result<> recovered = world.Await([&](auto done) { log.Recover(done); });
  CheckProperty(recovered || recovered.error().code == ErrorCode::kFailedPrecondition);
}

}  // namespace stripecast
