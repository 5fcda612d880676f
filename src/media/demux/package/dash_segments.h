#pragma once

#include "media/demux/package/package_builder.h"
#include "media/xml_element.h"

namespace stripecast {

struct PeriodTimes {
  Duration start_time{};
  Duration duration{};
  bool has_other_periods = false;
};

// Returns the init segment and the media segments of `representation`, which inherits from its adaptation set and
// period.
InputPart ListDashSegments(const XmlElement& representation, const std::string& base_uri, PeriodTimes period,
                           PackageBuilder& builder);

}  // namespace stripecast
