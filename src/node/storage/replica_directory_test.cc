#include "node/storage/replica_directory.h"

#include <gmock/gmock.h>

#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// A node cancels its rebuild when it loses its slot, and collects only the files in the index.
TEST(ReplicaDirectoryTest, TheIndexHasTheFilesOfCancelledOperations) {
  const ReplicaKey key{ReplicaId{1}};
  const ReplicaFile partial_layer{key, FileKind::kPartialLayer};
  for (Duration delay{}; delay < 5ms; delay += 100us) {
    SimulatedWorld world;
    SimulatedProcess process(world, "node");
    ReplicaDirectory directory(process.disk());
    TaskGroup setup;
    setup.AddTask(directory.LoadIndex());
    world.RunFor(1s);
    setup.AddTask(directory.CreateEmptyFile(partial_layer));
    world.RunFor(1s);
    {
      const Task<> replacement = directory.ReplaceFile(GetManifestFile(key), Buffer());
      const Task<> rename = directory.RenameFile(partial_layer, GetLayerFile(key, 0));
      world.RunFor(delay);
    }
    world.RunFor(1s);
    EXPECT_THAT(directory.ListFiles(key.id), testing::ElementsAre(GetLayerFile(key, 0), GetManifestFile(key)));
    EXPECT_EQ(process.host().file_system.ListDirectory(kReplicaDirectory)->size(), 2);
  }
}

}  // namespace
}  // namespace stripecast
