#pragma once

#include <functional>

#include "ingest/title_operations.h"

// A change of a prepared title is written to one group, and the others copy it from there. That takes as long as its
// bytes need, so it can outlast any request. Each wait here has a timeout that grows with the title's size.
namespace stripecast {

// Waits while the title lacks a prepared copy that the cluster is making. Returns false if there was nothing to wait
// for, and fails if the copy is still incomplete after the timeout.
Task<bool> WaitForPreparedCopies(const TitleContext& context, std::string name);

// Runs `send_request`, which head-ends answer with kUnavailable while the title awaits a prepared copy. If that was the
// case, it waits for the copy and repeats the request.
Task<proto::TitleInfo> SendAfterPreparedCopies(const TitleContext& context, std::string name,
                                               std::function<Task<proto::TitleInfo>()> send_request);

// Succeeds once the nodes have stored the version and the track revision of `title`, so that they survive a loss of
// etcd. A lookup does not show that: it also reflects a change whose request has failed. Fails with kFailedPrecondition
// if the title has changed since.
Task<> ConfirmTitle(const TitleContext& context, proto::TitleInfo title);

}  // namespace stripecast
