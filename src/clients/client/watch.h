#pragma once

#include <algorithm>
#include <boost/json/value.hpp>
#include <functional>

#include "client/client.h"
#include "model/chain.h"

namespace hollowmere::client {

// Follows /v1/events for as long as the client's loop runs, and resumes at any controller, with no gap and no repeat.
class Watch {
 public:
  struct Handlers {
    std::function<void(const boost::json::value& status, std::string_view line)> on_status;
    // The history no longer reaches back to the last revision seen. Returns the revision to go on from, or throws.
    std::function<Revision()> on_gap;
    // Optional: called when the stream is lost, with the cause, and with nothing when it is back.
    std::function<void(const std::string& trouble)> on_trouble;
  };

  Watch(Client& client, Revision after, Handlers handlers);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  [[nodiscard]] Revision revision() const { return revision_; }
  // The caller has everything up to there from another stream.
  void skip_to(Revision revision) { revision_ = std::max(revision_, revision); }

 private:
  void open();
  void take(std::string_view line);
  void ended(const Response& response);

  Client& client_;
  Revision revision_;
  Handlers handlers_;
  bool troubled_ = false;
};

}  // namespace hollowmere::client
