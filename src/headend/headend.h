#pragma once

#include <memory>

#include "auth/key_ring.h"
#include "headend/headend_options.h"
#include "io/http/http.h"
#include "metadata/key_value_store.h"

namespace stripecast {

// A whole head-end. Destruction stops it at once, like a crash.
class Headend {
 public:
  // Binds the listeners and joins the cluster. `store` and `keys` must outlive the head-end.
  static Result<std::unique_ptr<Headend>> Start(Runtime runtime, KeyValueStore& store, const KeyRing& keys,
                                                HeadendOptions options);
  virtual ~Headend() = default;

  // For routes that the program adds, such as the dashboard's files.
  virtual HttpServer& GetHttpServer() = 0;
};

}  // namespace stripecast
