#include "headend/jobs/job_store.h"

#include <gtest/gtest.h>

#include "base/task_completion.h"
#include "metadata/memory_store.h"

namespace stripecast {
namespace {

// Completes each operation at once. `before_commit` runs once, between a read and its write.
struct ImmediateStore final : KeyValueStore {
  void ReadRange(RangeRequest request, Completion<RangeResult> done) override { done(database.ReadRange(request)); }
  void Commit(Transaction transaction, Completion<Revision> done) override {
    if (const auto function = std::exchange(before_commit, nullptr)) function();
    done(database.Commit(transaction));
  }

  MemoryDatabase database;
  std::function<void()> before_commit;
};

class JobStoreTest : public testing::Test {
 protected:
  static constexpr uint32_t kLeaseSeconds = 30;

  template <typename T>
  static Result<T> GetResult(Task<T> task) {
    Result<T> result = MakeError(ErrorCode::kInternal, "the task has not completed");
    std::ignore = ReportCompletion(std::move(task), [&result](Result<T> value) { result = std::move(value); });
    return result;
  }

  Result<Job> AddJob(const std::string& job_id, const std::string& title, const std::string& webhook_url = "") {
    return GetResult(jobs.AddJob(job_id, {.title = title, .sources = {"s3://b/k"}, .webhook_url = webhook_url}, now));
  }

  // Returns the job's id, or an empty string.
  std::string ClaimNextJob(uint64_t lease_id) {
    return GetResult(jobs.ClaimNextJob(lease_id, kLeaseSeconds, now)).value().value_or(Job()).job_id;
  }

  Result<Job> EditJob(const std::string& job_id, const std::function<void(Job&)>& edit = [](Job&) {}) {
    const auto apply_edit = [&edit](Job& job) {
      edit(job);
      return Result<>();
    };
    return GetResult(jobs.UpdateJob(job_id, apply_edit, now));
  }

  Job ReleaseJob(const std::string& job_id, AttemptOutcome outcome) {
    return EditJob(job_id, [&](Job& job) { EndAttempt(job, outcome, "cause", now); }).value();
  }

  Job RequestCancellation(const std::string& job_id) {
    return EditJob(job_id, [this](Job& job) { CancelJob(job, now); }).value();
  }

  // Returns the job's part of the catalog's transaction.
  Transaction PreparePublication(const std::string& job_id) {
    const JobStore::StoredJob stored = GetResult(jobs.ReadJob(job_id, now)).value();
    Job job = stored.job;
    RecordPublication(job, /*version=*/7, /*has_thumbnails=*/false);
    return JobStore::MakeReplacement(stored, job);
  }

  ImmediateStore store;
  JobStore jobs{store};
  int64_t now = 1'800'000'000;
};

TEST_F(JobStoreTest, RepeatedRequestsChangeNothing) {
  ASSERT_TRUE(AddJob("a", "film") && AddJob("b", "other"));
  EXPECT_EQ(ClaimNextJob(1), "a");
  EXPECT_EQ(ClaimNextJob(1), "a");
  EXPECT_EQ(AddJob("a", "film").value().attempt_count, 1);
  EXPECT_EQ(AddJob("a", "other").error().code, ErrorCode::kAlreadyExists);
}

TEST_F(JobStoreTest, ConcurrentClaimsGetDifferentJobsAndOneTitleKeepsItsOrder) {
  ASSERT_TRUE(AddJob("c", "film") && AddJob("b", "film") && AddJob("a", "other"));
  store.before_commit = [this] { EXPECT_EQ(ClaimNextJob(1), "c"); };
  EXPECT_EQ(ClaimNextJob(2), "a");
  EXPECT_EQ(ClaimNextJob(3), "");
  EXPECT_EQ(ReleaseJob("c", AttemptOutcome::kFailed).state, JobState::kFailed);
  EXPECT_EQ(ClaimNextJob(3), "b");
}

TEST_F(JobStoreTest, ExpiredLeasesUseUpTheAttemptsButAStopDoesNot) {
  ASSERT_TRUE(AddJob("a", "film"));
  ASSERT_EQ(ClaimNextJob(9), "a");
  EXPECT_EQ(ReleaseJob("a", AttemptOutcome::kStopped).state, JobState::kQueued);
  for (uint64_t lease_id = 1; lease_id <= 3; ++lease_id) {
    ASSERT_EQ(ClaimNextJob(lease_id), "a");
    now += kLeaseSeconds - 1;
    EXPECT_EQ(ClaimNextJob(9), "");
    EXPECT_EQ(EditJob("a").value().lease_id, lease_id);
    ++now;
    EXPECT_EQ(ClaimNextJob(9), "");
    now += 60;
  }
  const Job job = EditJob("a").value();
  EXPECT_EQ(job.state, JobState::kFailed);
  EXPECT_EQ(job.error, "the worker's lease has expired");
}

TEST_F(JobStoreTest, CancellationWaitsForTheWorker) {
  ASSERT_TRUE(AddJob("a", "film") && AddJob("b", "other") && AddJob("c", "film"));
  ASSERT_EQ(ClaimNextJob(1), "a");
  ASSERT_EQ(ClaimNextJob(2), "b");
  EXPECT_EQ(RequestCancellation("a").state, JobState::kRunning);
  EXPECT_EQ(RequestCancellation("b").state, JobState::kRunning);
  EXPECT_EQ(RequestCancellation("c").state, JobState::kCancelled);
  EXPECT_EQ(ReleaseJob("a", AttemptOutcome::kStopped).state, JobState::kCancelled);
  EXPECT_EQ(ReleaseJob("b", AttemptOutcome::kSucceeded).state, JobState::kSucceeded);
  EXPECT_EQ(ClaimNextJob(3), "");
}

TEST_F(JobStoreTest, OnlyTheHolderOfTheLeasePublishesAndNotAfterACancellation) {
  const auto authorize = [this](uint64_t lease_id) { return AuthorizePublication(EditJob("a").value(), lease_id); };
  ASSERT_TRUE(AddJob("a", "film"));
  ASSERT_EQ(ClaimNextJob(1), "a");
  now += kLeaseSeconds;
  EXPECT_TRUE(authorize(1));
  const Transaction late_publication = PreparePublication("a");
  EXPECT_EQ(ClaimNextJob(2), "");
  EXPECT_FALSE(store.database.Commit(late_publication));
  now += 60;
  ASSERT_EQ(ClaimNextJob(2), "a");
  EXPECT_FALSE(authorize(1));
  EXPECT_TRUE(authorize(2));
  const Transaction cancelled_publication = PreparePublication("a");
  RequestCancellation("a");
  EXPECT_FALSE(authorize(2));
  EXPECT_FALSE(store.database.Commit(cancelled_publication));
}

TEST_F(JobStoreTest, PublicationInTheLastAttemptIsCompletedAndNotCancelled) {
  ASSERT_TRUE(GetResult(jobs.AddJob("a", {.title = "film", .max_attempts = 1}, now)));
  ASSERT_EQ(ClaimNextJob(1), "a");
  ASSERT_TRUE(store.database.Commit(PreparePublication("a")));
  EXPECT_FALSE(RequestCancellation("a").is_cancel_requested);
  EXPECT_EQ(ReleaseJob("a", AttemptOutcome::kFailedTemporarily).state, JobState::kQueued);
  now += 60;
  ASSERT_EQ(ClaimNextJob(2), "a");
  const Job job = ReleaseJob("a", AttemptOutcome::kFailedTemporarily);
  EXPECT_EQ(job.state, JobState::kFailed);
  EXPECT_EQ(job.published_version, 7);
}

TEST_F(JobStoreTest, JobsForTwoUnicodeFormsOfOneNameRunInOrder) {
  ASSERT_TRUE(AddJob("a", "caf\u00e9") && AddJob("b", "cafe\u0301"));
  ASSERT_EQ(ClaimNextJob(1), "a");
  EXPECT_EQ(ClaimNextJob(2), "");
  ReleaseJob("a", AttemptOutcome::kSucceeded);
  EXPECT_EQ(ClaimNextJob(2), "b");
}

TEST(JobTest, S3CredentialsAreRefusedAndNeverListed) {
  const auto parse_source = [](const std::string& url) {
    return ParseJobRequest({{"title", "film"}, {"sources", {url}}});
  };
  EXPECT_TRUE(parse_source("s3://bucket/a:b@c.mp4"));
  for (const std::string url :
       {"s3://key:secret@bucket/a.mp4", "s3://key:se/cret@bucket/a.mp4", "s3://secret@bucket/a.mp4"}) {
    EXPECT_FALSE(parse_source(url)) << url;
    const Json stored = DescribeJob({.request = {.sources = {url}}, .error = "cannot read " + url});
    EXPECT_EQ(stored["sources"][0], "s3://bucket/a.mp4");
    EXPECT_EQ(stored["error"], "cannot read s3://bucket/a.mp4");
  }
}

TEST_F(JobStoreTest, WebhookRetryWaitsForEarlierIngestsOnly) {
  ASSERT_TRUE(AddJob("a", "film", "https://cms.example.net/") && AddJob("b", "other"));
  RequestCancellation("a");
  ASSERT_EQ(ClaimNextJob(1), "a");
  ReleaseJob("a", AttemptOutcome::kFailedTemporarily);
  now += 60;
  ASSERT_TRUE(AddJob("c", "third"));
  EXPECT_EQ(ClaimNextJob(1), "b");
  EXPECT_EQ(ClaimNextJob(2), "a");
  EXPECT_EQ(ClaimNextJob(3), "c");
}

TEST_F(JobStoreTest, WebhookLeaseOutlastsItsTimeout) {
  ASSERT_TRUE(AddJob("a", "film", "https://cms.example.net/"));
  RequestCancellation("a");
  ASSERT_TRUE(GetResult(jobs.ClaimNextJob(1, /*lease_s=*/3, now)));
  now += 11;
  EXPECT_EQ(ClaimNextJob(2), "");
  EXPECT_EQ(EditJob("a").value().lease_id, 1);
}

TEST_F(JobStoreTest, WebhookHasTenAttempts) {
  ASSERT_TRUE(AddJob("a", "film", "https://cms.example.net/"));
  RequestCancellation("a");
  int attempt_count = 0;
  for (; attempt_count < 20 && ClaimNextJob(1) == "a"; ++attempt_count, now += 3600)
    EXPECT_EQ(ReleaseJob("a", AttemptOutcome::kFailedTemporarily).state, JobState::kCancelled);
  EXPECT_EQ(attempt_count, 10);
  EXPECT_EQ(EditJob("a").value().webhook_state, WebhookState::kFailed);
}

TEST_F(JobStoreTest, JobsAreBoundedAndFinishedOnesExpire) {
  for (size_t index = 1; index < JobStore::kMaxJobCount; ++index) {
    const Job job{.job_id = fmt::format("{:04}", index), .sequence_number = static_cast<int64_t>(index)};
    ASSERT_TRUE(store.database.Commit({.mutations = {{"jobs/active/" + job.job_id, SerializeJson(job)}}}));
  }
  store.before_commit = [this] { EXPECT_TRUE(AddJob("a", "film")); };
  EXPECT_EQ(AddJob("b", "film").error().code, ErrorCode::kResourceExhausted);
  RequestCancellation("0007");
  RequestCancellation("0008");
  EXPECT_TRUE(AddJob("b", "film"));
  EXPECT_EQ(EditJob("0007").error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(EditJob("0008"));
  now += JobStore::kRetentionSeconds;
  EXPECT_EQ(EditJob("0008").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(GetResult(jobs.ListJobs(now)).value().size(), JobStore::kMaxJobCount - 1);
}

TEST(JobRequestTest, RefusesLocalPathsAndOversizedRequests) {
  const auto parse_source = [](const std::string& source) {
    return ParseJobRequest({{"title", "film"}, {"sources", Json::array({source})}});
  };
  EXPECT_TRUE(parse_source("s3://films/in/Amélie + 1.mp4"));
  EXPECT_TRUE(parse_source("https://media.example.net/a%20b.mp4?key=../1"));
  for (const char* source : {"film.mp4", "/srv/film.mp4", "file:///srv/film.mp4", "--replace", "HTTP://host/a.mp4",
                             "http:///a.mp4", "http://host/%2e%2e/a.mp4", "s3://films/../a.mp4", "http://host/a%00"})
    EXPECT_FALSE(parse_source(source)) << source;
  EXPECT_FALSE(parse_source("s3://films/" + std::string(8192, 'a')));
  EXPECT_FALSE(ParseJobRequest({{"title", "film"}, {"sources", Json::array()}}));
}

}  // namespace
}  // namespace stripecast
