#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <string>

namespace stripecast {

// Each function returns the unlabelled metric `stripecast_<name>` of `registry`, and creates it on the first call.

inline prometheus::Counter& GetCounter(prometheus::Registry& registry, const std::string& name,
                                       const std::string& help) {
  return prometheus::BuildCounter().Name("stripecast_" + name).Help(help).Register(registry).Add({});
}

inline prometheus::Gauge& GetGauge(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("stripecast_" + name).Help(help).Register(registry).Add({});
}

}  // namespace stripecast
