#include "erasure/loss_model.h"

#include <cmath>

namespace stripecast {
namespace {

constexpr double kSecondsPerYear = 8766 * 3600.0;
constexpr double kPieceBytes = 1e6;

// Returns the probability of at least one event of a Poisson process with this mean.
double GetProbability(double mean_count) { return -std::expm1(-mean_count); }

}  // namespace

LossProbability ComputeLossProbability(ErasureScheme scheme, double node_count, const DiskReliability& disk) {
  const double rebuild_count = node_count * disk.annual_failure_rate;
  const double failures_per_disk =
      disk.annual_failure_rate * disk.stored_bytes / disk.rebuild_bytes_per_second / kSecondsPerYear;
  const double peer_count = scheme.group_size() - 1;
  const double second_failure = GetProbability(peer_count * failures_per_disk);
  const double error_count = scheme.data_count() * 8 * disk.stored_bytes * disk.unreadable_bit_rate;  // In a rebuild.
  if (!scheme.HasQParity()) {
    return {GetProbability(rebuild_count * second_failure),
            GetProbability(rebuild_count * GetProbability(error_count))};
  }
  // Two rebuilds run at once, and their overlap is uniformly distributed up to the time of one.
  const double third_failure = GetProbability((peer_count - 1) * failures_per_disk / 2);
  const double error_in_overlap = error_count > 0 ? 1 - (GetProbability(error_count) / error_count) : 0;
  const double piece_error = 8 * kPieceBytes * disk.unreadable_bit_rate;
  const double errors_in_one_stripe =
      disk.stored_bytes / kPieceBytes * peer_count * (peer_count - 1) / 2 * piece_error * piece_error;
  return {GetProbability(rebuild_count * second_failure * third_failure),
          GetProbability(rebuild_count * ((second_failure * error_in_overlap) + errors_in_one_stripe))};
}

}  // namespace stripecast
