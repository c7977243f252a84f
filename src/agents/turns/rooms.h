#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <tuple>
#include <vector>

#include "frames/host.h"
#include "frames/message.h"

namespace hollowmere::carrier {

// Tells the host how much of each program's memory the grants' frames will fill, so that it can fetch those pages
// before the first frame. A first touch of a page costs ten times as much as carrying its bytes.
class Rooms {
 public:
  explicit Rooms(Host& host) : host_(host) {}

  // Also for a flow that is installed again.
  void add(const Flow& flow);
  void remove(GrantId grant);

 private:
  // The chain, its stage as in attachment::Turn, and the grant. A chain's grants pass the same frames.
  using User = std::tuple<ChainKey, std::size_t, GrantId>;

  void add(const Flow& flow, const attachment::Program& program, std::size_t stage, attachment::Room room);
  void tell(const attachment::Program& program);

  Host& host_;
  absl::btree_map<attachment::Program, absl::btree_map<User, attachment::Room>> rooms_;
  absl::flat_hash_map<GrantId, std::vector<std::pair<attachment::Program, User>>> by_grant_;
};

}  // namespace hollowmere::carrier
