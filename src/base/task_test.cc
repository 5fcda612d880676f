#include "base/task.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

template <typename T = void>
Task<T> WaitForCompletion(Completion<T>& completion) {
  return CallAsync<T>([&](Completion<T> done) { completion = std::move(done); });
}

Task<int> AddResults(Task<int> first, Task<int> second, [[maybe_unused]] std::shared_ptr<int> resource) {
  const auto first_value = co_await first;
  const auto second_value = co_await second;
  co_return first_value.value() + second_value.value();
}

TEST(TaskTest, AcceptsCompletionsInAnyOrder) {
  Completion<int> first;
  Completion<int> second;
  const auto sum = AddResults(WaitForCompletion(first), WaitForCompletion(second), nullptr);
  second(2);
  EXPECT_FALSE(sum.IsDone());
  first(40);
  ASSERT_TRUE(sum.IsDone());
  EXPECT_EQ(sum.operator co_await().await_resume().value(), 42);
}

TEST(TaskTest, DestructionFreesTheFrameAndDisablesCompletions) {
  Completion<int> first;
  Completion<int> second;
  const auto resource = std::make_shared<int>();
  std::optional sum = AddResults(WaitForCompletion(first), WaitForCompletion(second), resource);
  EXPECT_EQ(resource.use_count(), 2);
  sum.reset();
  first(1);
  second(2);
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(TaskGroupTest, ReportsTheFirstErrorWithoutWaitingForOtherTasks) {
  std::array<Completion<>, 3> completions;
  TaskGroup group;
  for (Completion<>& completion : completions) group.AddTask(WaitForCompletion(completion));
  const auto result = group.WaitForResult();
  completions[2]({});
  EXPECT_FALSE(result.IsDone());
  completions[1](MakeError(ErrorCode::kTimeout, "timeout"));
  ASSERT_TRUE(result.IsDone());
  EXPECT_EQ(result.operator co_await().await_resume().error().code, ErrorCode::kTimeout);
  EXPECT_EQ(group.running_count(), 1);
}

}  // namespace
}  // namespace stripecast
