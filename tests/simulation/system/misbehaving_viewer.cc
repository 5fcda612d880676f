#include "tests/simulation/system/misbehaving_viewer.h"

#include <google/protobuf/unknown_field_set.h>

#include "client/api/stream_api.h"

namespace stripecast {
namespace {

// Sets one field of `message`, if it is an integer, to a small value or one near a power of two.
void MutateField(google::protobuf::Message& message, Random& random) {
  constexpr std::array<uint64_t, 4> kBoundaries{0, 1ULL << 31, 1ULL << 32, 1ULL << 63};
  const uint64_t value = random.DrawBoolean(0.2)
                             ? random.DrawElement(kBoundaries) - random.DrawInteger(0, 2)
                             : random.DrawInteger(0, 1 << random.DrawInteger(1, random.DrawBoolean() ? 6 : 27));
  const auto& descriptor = *message.GetDescriptor();
  google::protobuf::UnknownFieldSet fields;
  fields.AddVarint(descriptor.field(static_cast<int>(random.DrawInteger(0, descriptor.field_count() - 1)))->number(),
                   value);
  std::string bytes;
  fields.SerializeToString(&bytes);
  message.MergeFromString(bytes);
}

}  // namespace

MisbehavingViewer::MisbehavingViewer(SimulatedCluster& cluster, const std::string& title)
    : random_(cluster.world().random()),
      process_(cluster.world(), "misbehaving"),
      headends_(cluster.CreateClient(process_)) {
  StreamApi(*headends_).AdmitStream({.title = title}, [this](const AdmissionResult& admission) {
    if (!admission) return;
    grant_ = *admission;
    Subscribe();
    SendMessage();
  });
}

void MisbehavingViewer::Subscribe() {
  message_.Clear();
  message_.mutable_subscribe()->set_protocol_version(kProtocolVersion);
  message_.mutable_subscribe()->set_ticket(grant_.ticket);
  message_.mutable_schedule()->set_generation(1);
  message_.mutable_schedule()->set_startup_end_unit(1);
  message_.mutable_schedule()->set_state(proto::Schedule::PLAYING);
  channels_.clear();
  for (const auto& slot : grant_.group.slots()) {
    channels_.push_back(
        std::make_unique<Channel>(process_.loop(), process_.runtime().transport.Connect(slot.viewer_address())));
  }
}

void MisbehavingViewer::SendMessage() {
  MutateField(*message_.mutable_schedule(), random_);
  MutateField(*message_.mutable_position(), random_);
  if (random_.DrawBoolean(0.2)) {
    proto::UnitRequest& request = *message_.mutable_schedule()->add_requests();
    request.set_unit(random_.DrawInteger(0, 4) - 1);
    MutateField(request, random_);
  }
  message_.set_is_probe(random_.DrawBoolean());
  for (const auto& channel : channels_) channel->Send(message_);
  message_.clear_subscribe();
  if (random_.DrawBoolean(0.1)) Subscribe();
  process_.loop().PostAfter(random_.DrawDuration({}, 400ms), [this] { SendMessage(); });
}

}  // namespace stripecast
