#pragma once

#include "auth/signed_url.h"
#include "headend/streams/stream_test_fixture.h"

namespace stripecast {

class AccountTest : public StreamServiceTest {
 protected:
  proto::LinkClaims SignLink(uint32_t max_streams = 0) {
    const std::string path =
        SendRequest({"POST", "/v1/urls", {{"all_titles", true}, {"account", "customer"}, {"max_streams", max_streams}}})
            .value()
            .at("page_path");
    return VerifyLinkToken(keys, path.substr(path.find('#') + 1), client_process.loop().GetWallTime()).value();
  }
  ErrorCode CheckLink(const proto::LinkClaims& link) {
    const Result<> checked = world.Await([&](auto done) { api.CheckLink(link, done); });
    return checked ? ErrorCode{} : checked.error().code;
  }
  Result<Admission> AdmitWithLink(const proto::LinkClaims& link) {
    const AdmissionRequest request{.title = "film",
                                   .account = link.account(),
                                   .link_id = link.link_id(),
                                   .max_streams = link.max_streams(),
                                   .link_signed_unix_ms = link.signed_unix_ms()};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  Result<Admission> ResumeWithLink(const Admission& admission, const proto::LinkClaims& link) {
    return world.Await<Admission>([&](auto done) {
      api.ResumeStreamWithLink(admission.stream_id, 1, {}, link, /*max_link_streams=*/0, [] { return false; }, done);
    });
  }
  // Returns a stream that has a viewer.
  Admission StartViewer(uint32_t max_streams) {
    const Admission admission = AdmitWithLink(SignLink(max_streams)).value();
    ReportPosition(admission, {});
    AttachViewer(admission).value();
    return admission;
  }
  void ReportDownload(const Admission& admission, proto::DownloadState state) {
    ReportPosition(admission, {.generation = 1, .media_time = std::nullopt, .download_state = state});
  }
  Result<Admission> TakeOverStream(const Admission& admission) {
    return world.Await<Admission>(
        [&](auto done) { api.TakeOverStream(admission.stream_id, ReadTicket(admission).resume_epoch(), {}, done); });
  }
  Result<Json> RevokeAccount(const std::string& query = "") {
    return SendRequest({"DELETE", "/v1/accounts/customer/streams" + query});
  }
  Result<Json> RevokeLink(const proto::LinkClaims& link) {
    return SendRequest({"DELETE", "/v1/urls/" + FormatId(LinkId{link.link_id()})});
  }
  std::string GetState(const Admission& admission) { return LookUpStream(admission).value().state(); }
  std::string FindListedPosition() {
    return SendRequest({.target = "/v1/accounts/customer/positions"}).value().at("streams").at(0).at("stream_id");
  }
  void SetGroupPaused(GroupIndex group, bool is_paused) {
    for (auto& node : nodes[group]) node->process.SetPaused(is_paused);
  }
};

}  // namespace stripecast
