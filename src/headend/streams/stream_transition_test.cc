#include "headend/streams/stream_transition.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace stripecast {
namespace {

using enum StreamAction;
using enum ErrorCode;
using Actions = std::vector<StreamAction>;

// Each case changes this record, whose viewer began at epoch 90 and holds a reserved ticket of epoch 100.
constexpr const char* kActiveRecord = R"(
  ticket { stream_id: 1 resume_epoch: 100 account: "customer" title_id: 2 replica_id: 3 issue_unix_ms: 5000 }
  viewer { start_epoch: 90 max_streams: 2 admission_id: 11 resume_id: 12 }
  viewer_epoch: 90 position_us: 7 used_epoch: 100 used_start_epoch: 0)";
constexpr uint64_t kRevokedUrl = 66;

struct Case {
  const char* name;
  std::string record;  // Text that is merged into kActiveRecord.
  std::string operation;
  std::expected<Actions, ErrorCode> expected;
  // Text whose merge into the resulting record must not change it.
  std::string expected_fields = "";
  uint64_t reserved_epoch = 100;  // 0 without a reservation.
  bool is_rendition_listed = true;
};

std::string MakeAdmit(std::string_view viewer, uint32_t rendition = 0) {
  return fmt::format(R"(admit {{ account: "customer" title_id: 2 rendition: {} viewer {{ {} }} }})", rendition, viewer);
}

std::vector<Case> ListCases() {
  const Actions same_ticket{kExtend, kStore, kRegister};
  const Actions same_viewer{kReissue, kRegister};
  const Actions takeover{kCountResume, kReissue, kRegister};
  const Actions new_viewer{kDelayConnection, kReissue, kRegister};
  const Actions readmission{kReadmit};
  const Actions release_first{kRelease, kReadmit};
  const Actions replacement{kReplace};
  const auto fail = [](ErrorCode code) { return std::unexpected(code); };
  const std::string unknown = "ticket { resume_epoch: 0 } viewer_epoch: 0";
  const std::string stopped = "released_epoch: 100 sequence: 4";
  const std::string resume = "resume { viewer { request_id: 13 start_epoch: 200 } }";
  const std::string renew = "renew { resume_epoch: 90 }";
  return {
      {"LookUp", "", "look_up {}", Actions{}},
      {"LookUpOfUnknown", unknown, "look_up {}", fail(kNotFound), "", 0},
      {"LookUpAppliesUrlRevocation", "ticket { link_id: 66 }", "look_up {}", Actions{}, "is_revoked: true"},
      {"LookUpStoresHigherBallot", "limit_ballot: 5", "look_up { limit_ballot: 6 }", Actions{kStore},
       "limit_ballot: 6"},
      {"LookUpKeepsHigherBallot", "limit_ballot: 5", "look_up { limit_ballot: 4 }", Actions{}, "limit_ballot: 5"},
      {"Revoke", "limit_ballot: 5", "revoke {}", Actions{kRevoke}},
      {"RevokeWithLatestBallot", "limit_ballot: 5", "revoke { limit_ballot: 5 }", Actions{kRevoke}},
      {"RevokeWithLowerBallot", "limit_ballot: 5", "revoke { limit_ballot: 4 }", fail(kSupersededRequest)},

      {"FirstAdmission", unknown, MakeAdmit("request_id: 5"), Actions{kAdmit},
       "viewer_epoch: 1 viewer { admission_id: 5 }", 0},
      {"AdmissionAfterLostPosition", "ticket { resume_epoch: 0 } forwarded_epoch: 100", MakeAdmit(""), Actions{kAdmit},
       "ticket { resume_epoch: 100 } viewer_epoch: 101", 0},
      {"KeyOfAnotherTitle", "ticket { title_id: 9 }", MakeAdmit(""), fail(kAlreadyExists)},
      {"KeyOfRevokedStream", "is_revoked: true", MakeAdmit(""), fail(kPermissionDenied)},
      {"RepeatedAdmission", "sequence: 4", MakeAdmit("request_id: 11"), same_ticket},
      {"RepeatedAdmissionAfterLapse", "released_epoch: 100", MakeAdmit("request_id: 11"), readmission,
       "viewer_epoch: 90", 0},
      {"RepeatedAdmissionAfterStop", stopped, MakeAdmit("request_id: 11"), fail(kSupersededRequest), "", 0},
      {"KeyBeforeAnyReport", "", MakeAdmit("request_id: 5"), same_ticket, "viewer { admission_id: 11 }"},
      {"KeyAfterReport", "sequence: 4 is_paused: true", MakeAdmit("request_id: 5"), same_viewer,
       "viewer_epoch: 90 is_paused: true viewer { admission_id: 5 has_several_holders: true }"},
      {"KeyWithAnotherUrl", "", MakeAdmit("link_id: 8"), new_viewer,
       "viewer_epoch: 101 ticket { link_id: 8 first_link_id: 0 }"},
      {"KeyForAnotherRendition", "", MakeAdmit("", 1), replacement, "viewer_epoch: 101 ticket { rendition: 1 }"},
      {"KeyAfterStop", stopped, MakeAdmit("max_streams: 4"), readmission, "viewer_epoch: 101 viewer { max_streams: 4 }",
       0},

      {"Resume", "is_paused: true download_state: DOWNLOAD_STATE_FINISHED", resume, new_viewer,
       "viewer_epoch: 101 position_us: 7 used_start_epoch: 90 is_paused: false download_state: DOWNLOAD_STATE_NONE "
       "viewer { resume_id: 13 start_epoch: 200 max_streams: 2 }"},
      {"ResumeOfUnusedViewer", "used_epoch: 0", resume, new_viewer, "used_start_epoch: 0"},
      {"ResumeOfUnknown", unknown, resume, fail(kNotFound), "", 0},
      {"ResumeOfRevoked", "is_revoked: true", resume, fail(kPermissionDenied)},
      {"ResumeWithRevokedUrl", "", "resume { viewer { link_id: 66 } }", fail(kPermissionDenied)},
      {"ResumeAfterAnotherViewer", "", "resume { viewer_epoch: 89 }", fail(kSupersededRequest)},
      {"RepeatedResume", "", "resume { viewer_epoch: 1 viewer { request_id: 12 } }", same_ticket},
      {"RepeatedResumeAfterStop", stopped, "resume { viewer { request_id: 12 } }", fail(kSupersededRequest), "", 0},
      {"ResumeSupersedesAdmission", "", resume, new_viewer, "viewer { superseded_request_id: 11 }"},
      {"KeySupersedesResume", "", MakeAdmit("link_id: 8"), new_viewer, "viewer { superseded_request_id: 12 }"},
      {"RepeatedAdmissionAfterResume", "viewer { superseded_request_id: 11 }", MakeAdmit("request_id: 11"),
       fail(kSupersededRequest)},
      {"RepeatedResumeAfterKey", "viewer { superseded_request_id: 12 }", "resume { viewer { request_id: 12 } }",
       fail(kSupersededRequest)},
      {"ResumeKeepsLimits", "ticket { end_unix_s: 9 max_height: 720 }", resume, new_viewer,
       "ticket { end_unix_s: 9 max_height: 720 }"},
      {"ResumeRemovesLimits", "ticket { end_unix_s: 9 max_height: 720 }",
       "resume { viewer { end_unix_s: 0 max_height: 0 } }", replacement, "ticket { end_unix_s: 0 max_height: 0 }"},
      {"ResumeKeepsRevocationEpoch", "viewer { min_revocation_epoch: 1 }", resume, new_viewer,
       "viewer { min_revocation_epoch: 1 }"},
      {"ResumeOfOldRecordKeepsItsStart", "", resume, new_viewer, "viewer { min_revocation_epoch: 90 }"},
      {"ResumeAfterStop", stopped + " forwarded_epoch: 150", resume, readmission,
       "viewer_epoch: 151 position_version { epoch: 100 sequence: 4 }", 0},
      {"ResumeAfterUnpolledClose", stopped, resume, release_first},
      {"ResumeOfArchivedRecordBesideLaterReservation", stopped + " ticket { replica_id: 0 }", resume, release_first,
       "viewer_epoch: 121", 120},
      {"ResumeForHigherRate", "", "resume { viewer { audio: ANY_RENDITION } }", replacement},
      {"ResumeKeepsHigherRate", "viewer { audio: ANY_RENDITION }", resume, new_viewer,
       "viewer { audio: ANY_RENDITION }"},
      {"ResumeOfUnlistedRendition", "", resume, replacement, "", 100, false},

      {"Renewal", "", renew, same_ticket},
      {"RenewalOfEvictedViewer", "", "renew { resume_epoch: 89 }", fail(kPermissionDenied)},
      {"RenewalOfUnissuedEpoch", "", "renew { resume_epoch: 101 }", fail(kPermissionDenied)},
      {"RenewalAheadOfShardCopy", "ticket { group: 1 }", "renew { resume_epoch: 101 position_us: 9 }",
       fail(kUnavailable), "", 0},
      {"RenewalBehindFailedWrite", "", renew, same_viewer, "", 120},
      {"RenewalOfOtherHolder", "sequence: 4 viewer { has_several_holders: true }", renew, same_viewer},
      {"RenewalWithRevokedIssueTime", "", "renew { resume_epoch: 90 issue_unix_ms: 4000 }", Actions{kRevoke, kReject}},
      {"RenewalOfStoppingTicket", "viewer { is_stopping: true }", renew, release_first,
       "viewer { is_stopping: false }"},
      {"DelayedRenewalOfStoppingTicket", "viewer { is_stopping: true }", "renew { resume_epoch: 90 stopped_epoch: 0 }",
       fail(kSupersededRequest)},
      {"Restart", stopped, "renew { resume_epoch: 90 stopped_epoch: 100 }", readmission, "viewer_epoch: 90", 0},
      {"DelayedRestart", stopped, "renew { resume_epoch: 90 stopped_epoch: 0 }", fail(kSupersededRequest), "", 0},
      {"RenewalThatWasReadBeforeAClose", "", "renew { resume_epoch: 90 stopped_epoch: 0 }", fail(kSupersededRequest),
       "", 0},
      {"Takeover", "ticket { link_id: 8 } is_paused: true", "renew { resume_epoch: 90 scope: EPOCH }", takeover,
       "viewer_epoch: 90 is_paused: true viewer { start_epoch: 90 }"},
      {"TakeoverForStop", "", "renew { resume_epoch: 90 scope: EPOCH is_stopping: true }", takeover,
       "viewer { is_stopping: true }"},
  };
}

std::vector<Case> ListTakeoverAndReconcileCases() {
  return {
      {"TakeoverForLatestReport", "position_version { epoch: 90 generation: 6 }",
       "renew { resume_epoch: 90 scope: EPOCH report_sequence: 5 }", Actions{kCountResume, kReissue, kRegister}},
      {"TakeoverForOutdatedReport", "position_version { epoch: 90 generation: 6 }",
       "renew { resume_epoch: 90 scope: EPOCH report_sequence: 4 }", std::unexpected(kAlreadyExists)},
      {"TakeoverForOtherReplicas", "ticket { link_id: 8 } is_paused: true",
       "renew { resume_epoch: 90 scope: REPLICAS }", Actions{kReplace}, "is_paused: true"},

      {"ReconcileWithoutRevocation", "", "reconcile {}", Actions{}},
      {"ReconcileRevokedStream", "is_revoked: true", "reconcile {}", Actions{kRevoke}},
  };
}

std::vector<Case> ListMoveCases() {
  return {
      {"Move", "is_paused: true", "move {}", Actions{kMove},
       "is_paused: true viewer_epoch: 90 viewer { move_origin { resume_epoch: 100 } }"},
      {"MoveOfStoppedStream", "released_epoch: 100", "move {}", Actions{}},
      {"MoveWithoutReservation", "", "move {}", Actions{}, "", 0},
      {"MoveOfRevokedStream", "ticket { link_id: 66 }", "move {}", Actions{kRevoke}},
      {"RenewalFromUnavailableGroup", "ticket { group: 1 } sequence: 3",
       "renew { resume_epoch: 90 position_us: 9 position_version { epoch: 100 sequence: 4 } }", Actions{kMove},
       "position_us: 9 viewer { move_origin { group: 1 resume_epoch: 100 } }", 0},
      {"DelayedRenewalFromUnavailableGroup", "ticket { group: 1 } generation: 1",
       "renew { resume_epoch: 90 position_us: 9 position_version { epoch: 100 sequence: 4 } }", Actions{kMove},
       "position_us: 7", 0},
      {"FencedRenewalFromUnavailableGroup", "ticket { group: 1 }", "renew { resume_epoch: 80 position_us: 9 }",
       std::unexpected(kPermissionDenied), "", 0},
  };
}

template <typename Message>
Message MergeText(const std::string& text, Message message = {}) {
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &message)) << text;
  return message;
}

RevocationSet MakeRevocations() {
  RevocationSet revocations;
  proto::StreamRecord record;
  record.set_link_revocation_unix_ms(4000);
  for (const StreamId id : {GetRevocationId(kRevokedUrl, ""), GetRevocationId(0, "customer")}) {
    record.mutable_ticket()->set_stream_id(std::to_underlying(id));
    revocations.AddRecord(record);
  }
  return revocations;
}

TEST(StreamTransitionTest, DecidesEachCaseOfTheTable) {
  const RevocationSet revocations = MakeRevocations();
  std::vector<Case> cases = ListCases();
  for (Case& test_case : ListTakeoverAndReconcileCases()) cases.push_back(std::move(test_case));
  for (Case& test_case : ListMoveCases()) cases.push_back(std::move(test_case));
  for (const Case& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    const Reservation reservation{.resume_epoch = test_case.reserved_epoch, .replica = {.id = ReplicaId{3}}};
    const Result<Transition> transition = DecideTransition(
        MergeText(test_case.record, MergeText<proto::StreamRecord>(kActiveRecord)),
        MergeText<proto::StreamOperation>(test_case.operation),
        {0, revocations, test_case.reserved_epoch == 0 ? nullptr : &reservation, test_case.is_rendition_listed});
    if (!test_case.expected) {
      EXPECT_TRUE(!transition && transition.error().code == test_case.expected.error());
    } else if (!transition) {
      ADD_FAILURE() << transition.error().message;
    } else {
      EXPECT_EQ(transition->actions, *test_case.expected);
      EXPECT_EQ(transition->record.DebugString(),
                MergeText(test_case.expected_fields, transition->record).DebugString());
    }
  }
}

}  // namespace
}  // namespace stripecast
