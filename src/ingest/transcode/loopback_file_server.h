#pragma once

#include "media/demux/input_file.h"

namespace stripecast {

// Serves one file by range over HTTP on loopback, so that the program ffmpeg can seek in a VirtualFile. A failed read
// closes the connection.
class LoopbackFileServer {
 public:
  // Throws if it cannot listen.
  explicit LoopbackFileServer(InputFile file);
  ~LoopbackFileServer();

  // Returns an unnamed file that holds the URL. Its random path is the only credential, so no command line may show it.
  [[nodiscard]] int GetUrlDescriptor() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace stripecast
