#pragma once

#include <absl/functional/function_ref.h>
#include <array>
#include <cstdint>
#include <span>

#include "agent_host/flood_guard.h"
#include "base/time.h"
#include "net/sealer.h"
#include "wire/packets.h"

namespace hollowmere::agent_host {

// One thread's means to read a payload socket: it joins the packets into parcels, and opens those.
class ParcelReader {
 public:
  // What is remembered of a socket from one read to the next.
  struct Socket {
    int descriptor = -1;
    carrier::Reassembly reassembly;
    std::uint32_t overflows = 0;  // the packets that the kernel had dropped when the last one came; it wraps around
  };
  using Take = absl::FunctionRef<void(const net::Sealer::Opened& parcel, Micros waited_us)>;

  // Asks the kernel for what `read` goes by.
  static void set_up(int socket);

  explicit ParcelReader(net::Sealer& sealer) : sealer_(sealer) {}

  // Hands over the parcels of about 0.1 ms of work, and adds to the tally. Returns whether more may be waiting.
  bool read(Socket& socket, FloodGuard::Tally& tally, Take take);

 private:
  static constexpr std::size_t kBatch = 4;
  static constexpr std::size_t kMostRead = 65'536;

  // Adds to `bytes`, and returns whether more may be waiting.
  bool read_batch(Socket& socket, FloodGuard::Tally& tally, Take take, std::size_t& bytes);

  net::Sealer& sealer_;
  std::array<std::array<char, kMostRead>, kBatch> packets_;
};

}  // namespace hollowmere::agent_host
