#pragma once

#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "tools/load/library.h"

namespace stripecast {

// The system that load viewers play from. Its methods have the contracts of StreamApi and Viewer::Start.
class VideoService {
 public:
  virtual ~VideoService() = default;
  virtual void AdmitStream(const AdmissionRequest& request, Callback<AdmissionResult> done) = 0;
  virtual void ResumeStream(StreamId id, Callback<AdmissionResult> done) = 0;
  virtual std::unique_ptr<Viewer> StartViewer(Runtime runtime, const GeneratedTitle& title, const StreamGrant& grant,
                                              ViewerObserver& observer) = 0;
};

class StripecastService final : public VideoService {
 public:
  explicit StripecastService(HeadendClient& headends) : api_(headends) {}

  void AdmitStream(const AdmissionRequest& request, Callback<AdmissionResult> done) override {
    api_.AdmitStream(request, std::move(done));
  }
  void ResumeStream(StreamId id, Callback<AdmissionResult> done) override { api_.ResumeStream(id, std::move(done)); }
  std::unique_ptr<Viewer> StartViewer(Runtime runtime, const GeneratedTitle& /*title*/, const StreamGrant& grant,
                                      ViewerObserver& observer) override {
    return Viewer::Start(runtime, grant, api_.CreateGrantRenewer(), {.retains_data = false}, observer);
  }

 private:
  StreamApi api_;
};

}  // namespace stripecast
