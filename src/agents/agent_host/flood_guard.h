#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <cstdint>
#include <span>

#include "base/descriptor.h"
#include "base/time.h"

namespace hollowmere::agent_host {

// Keeps a flood on a UDP port from taking the buffer and the time that the neighbours' datagrams need.
//
// Each datagram begins with a label of its sender and receiver, which others can learn only by reading their link. Once
// many forgeries have come, the kernel sorts by that label. Unknown labels, and those that are being forged, go to a
// side socket, which is read only in spare time. So a flood can at worst cost the frames of the link that it copies.
class FloodGuard {
 public:
  using Label = std::uint32_t;
  [[nodiscard]] static Label label_of(std::span<const char> datagram);

  // What a reader has seen. It may be another thread.
  struct Tally {
    // A sealed message that has begun to come counts as a forgery until the neighbour vouches for it. An opened message
    // shows how many more the neighbour has sent, so mere losses cast no suspicion.
    struct Count {
      Label label = 0;
      std::uint64_t begun = 0;
      std::uint64_t vouched = 0;
    };

    Count& of(Label label) {
      return !counts.empty() && counts.back().label == label ? counts.back() : counts.emplace_back(Count{label});
    }
    void add(const Tally& other);

    absl::InlinedVector<Count, 4> counts;
    std::uint64_t unopened = 0;
  };
  // A further socket on the same port, and the kernel's number for it.
  struct Twin {
    Descriptor socket{-1};  // empty if it cannot be had
    std::uint32_t index = 0;
  };

  // The socket is bound, and must outlive this.
  explicit FloodGuard(int socket) : socket_(socket) {}

  void add_neighbour(Label label);
  void remove_neighbour(Label label);

  void count(const Tally& tally);

  // It must stay open for as long as this is used. It gets only the datagrams that are steered to it.
  Twin open_twin();
  // That neighbour's datagrams go to the twin with that index, unless they are being forged.
  void steer(Label label, std::uint32_t index);

  // The side socket, or -1 if there is none or it has had its share of the time.
  [[nodiscard]] int side_socket(Micros now) const { return now < rests_until_ ? -1 : side_.socket.get(); }
  // Calls `read` with that socket, if any, and then rests it for as long as that took.
  void read_aside(absl::FunctionRef<void(int socket)> read);

  // Brings the kernel's sorting up to date. Call it after reading, and after a change of the neighbours.
  void poll(Micros now);
  [[nodiscard]] Micros next_poll(Micros now) const { return now < rests_until_ ? rests_until_ : kNever; }

 private:
  struct Sender {
    std::uint64_t forgeries = 0;  // since the last review
    bool is_suspect = false;
    std::uint32_t socket = 0;  // its index
  };

  void tell_kernel() const;

  int socket_;
  std::uint32_t sockets_ = 1;
  Twin side_;
  absl::flat_hash_map<Label, Sender> neighbours_;
  Sender strangers_;
  Micros review_at_ = -kNever;
  Micros rests_until_ = -kNever;
  bool has_changed_ = false;  // since the kernel was told
};

}  // namespace hollowmere::agent_host
