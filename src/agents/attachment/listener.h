#pragma once

#include <absl/container/flat_hash_set.h>
#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "attachment/attachments.h"
#include "base/descriptor.h"

namespace hollowmere::attachment {

// The socket's file, and the links by which programs find it from a node's name.
class Listener {
 public:
  // A socket left by a dead process is replaced. Throws if it cannot listen.
  explicit Listener(const Settings& settings);

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  [[nodiscard]] Descriptor accept() const;

  // The link of a node that has left stays, since its new agent may have replaced it already. Very many new
  // ones are made in the background. Where a device's hosts share the folder, its link leads to the first.
  void set_nodes(const std::vector<std::string>& nodes, const SharedDevices& shared);
  [[nodiscard]] bool has(const std::string& node) const { return nodes_.contains(node); }
  [[nodiscard]] bool has_nodes() const { return !nodes_.empty(); }

 private:
  void link(const std::string& node, bool gives_way) const;

  std::filesystem::path path_;
  Descriptor socket_;
  absl::flat_hash_set<std::string> nodes_;
  std::vector<std::future<void>> linking_;
};

}  // namespace hollowmere::attachment
