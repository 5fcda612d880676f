#include "tests/simulation/system/continuity_fixture.h"

namespace stripecast {
namespace {

class ShortfallTest : public ContinuityFixture {
 protected:
  ShortfallTest() : ContinuityFixture(MakePlan(4, 100)) {}

  void SetLinkRate(double link_mbit) {
    for (SlotIndex slot = 0; slot < 4; ++slot) GetNode(slot).host().link_mbit = link_mbit;
  }
};

TEST_F(ShortfallTest, AGroupThatAllViewersHaveLeftAdmitsAgain) {
  SaveTitle(std::vector<size_t>(60, 500'000), 2s);
  for (int index = 0; index < 30; ++index) StartPlayer(1e8, 3000, 2s * index);
  world_.RunFor(5s);
  SetLinkRate(5);
  world_.RunFor(6s);
  for (Player& player : players_) player.viewer->Close();
  world_.RunFor(1s);
  players_.clear();
  SetLinkRate(100);
  world_.RunFor(15s);
  StartPlayer();
  world_.RunFor(9s);
  ExpectContinuity(4);
}

}  // namespace
}  // namespace stripecast
