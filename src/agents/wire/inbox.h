#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <string_view>
#include <tuple>
#include <vector>

#include "frames/host.h"
#include "frames/message.h"
#include "wire/parcel.h"

namespace hollowmere::carrier {

// The sink or stage that reads the messages at that place, if any does.
std::optional<attachment::Program> reader_at(const Flow& flow, std::size_t place);

// Puts messages together from their parcels, where their program will read them if that is next.
class Inbox {
 public:
  explicit Inbox(Host& host) : host_(host) {}

  using Messages = absl::InlinedVector<Message, 1>;

  // Returns the messages that this parcel completes: its own, and the copies that sibling grants have named. The head
  // is of a live message on a hop of the flow that is here.
  // Throws DecodeError if the parcel does not fit the spec, or the others.
  Messages add(const Flow& flow, const Parcel& parcel);
  // Whether an earlier parcel of the message has not come.
  [[nodiscard]] bool has_gap_before(const ParcelHead& head) const;
  // Lets go of the message, and ignores its further parcels. Returns false if that was done already.
  bool give_up(const Flow& flow, const ParcelHead& head);
  // Lets go of the messages whose deadline has passed, and returns those of which only a part had come.
  std::vector<protocol::Frame> sweep(Micros now_plant);
  void clear() {
    entries_.clear();
    expiries_.clear();
  }

 private:
  // The release, the grant and the hop. An edit may change the deadline between two parcels.
  using Key = std::tuple<Micros, GrantId, std::uint32_t>;

  struct Entry {
    attachment::Buffer payload;
    Lineage lineage;
    std::string manifest;
    absl::InlinedVector<std::pair<std::size_t, std::size_t>, 1> filled;  // from and to, without overlap
    std::size_t missing = 0;
    std::vector<Message> copies;  // that have overtaken its last parcel
    bool is_given_up = false;
  };

  attachment::Buffer buffer_for(const Flow& flow, const Parcel& parcel);
  Messages copy_of_sibling(const Flow& flow, const Parcel& parcel);

  Host& host_;
  absl::btree_map<Key, Entry> entries_;         // a whole one stays if a sibling may name it
  absl::btree_multimap<Micros, Key> expiries_;  // by deadline
};

}  // namespace hollowmere::carrier
