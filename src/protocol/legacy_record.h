#pragma once

#include "protocol/position.pb.h"

namespace stripecast {

// Converts a record that was parsed from the position files or hints of 0.1.0 to 0.3.0, whose ticket also held the
// fields of StreamViewer. It does not change a record of a later release.
void UpgradeStreamRecord(proto::StreamRecord& record);
// Fills StreamRecord.origins in a record of 0.4.0, which named only the origin of its latest ticket, and took any
// report with that ticket for the viewer's arrival. The epochs of `record` must be absolute.
void UpgradeMoveOrigin(proto::StreamRecord& record);

}  // namespace stripecast
