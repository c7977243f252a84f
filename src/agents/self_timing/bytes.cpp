#include "self_timing/bytes.h"

#include <cmath>
#include <cstring>
#include <stdexcept>

#include "base/codec.h"
#include "self_timing/rounds.h"
#include "self_timing/wire_end.h"

namespace hollowmere::self_timing {
namespace {

using attachment::Buffer;

constexpr std::size_t kParcels = 18;  // so that the large message is copied past the caches, as a picture is
constexpr std::size_t kSmallParcel = 1'000;
constexpr std::size_t kLargeParcel = carrier::kMostParcelPayload;
// The best round is that of a core whose other hardware thread rests. A server at work has no such core.
constexpr double kOnASharedCore = 1.3;

struct ParcelTimes {
  double out_ns = HUGE_VAL;
  double in_ns = HUGE_VAL;
};

class Pair {
 public:
  Pair() {
    sender_.meet(receiver_);
    for (const Buffer& buffer : {source_, target_}) std::memset(buffer.data(), 1, buffer.size());
    gatherer_.expect({.from = sender_.contact, .most_bytes = target_.size(), .program = attachment::Program()});
  }

  // The best mean of one parcel.
  ParcelTimes time_parcels(std::size_t bytes) {
    ParcelTimes best;
    in_rounds(4, [&] {
      // A copy leaves its target outside the caches, where a picture is when it is sent or copied again.
      if (bytes == kLargeParcel)
        copy_ns_ = std::min(copy_ns_, nanoseconds_for([&] { source_.fill(0, target_.bytes()); }));
      carrier::ParcelHead head;
      head.label.frame.release_us = ++messages_;
      head.size = kParcels * bytes;
      ParcelTimes sum{0, 0};
      std::size_t come = 0;
      for (; head.offset < head.size; head.offset += bytes) {
        sum.out_ns += nanoseconds_for([&] { send(head, bytes); });
        sum.in_ns += nanoseconds_for([&] { come += take_in(); });
      }
      if (come == kParcels)
        best = {std::min(best.out_ns, sum.out_ns / kParcels), std::min(best.in_ns, sum.in_ns / kParcels)};
    });
    if (std::isinf(best.in_ns)) throw std::runtime_error("its datagrams on loopback do not come");
    return best;
  }

  [[nodiscard]] double copied_byte_ns() const { return copy_ns_ / static_cast<double>(source_.size()); }

 private:
  void send(const carrier::ParcelHead& head, std::size_t bytes) {
    sender_.socket.send(receiver_.contact, {.is_reserved = true}, encode(head) + encode(bytes),
                        source_.bytes().subspan(head.offset, bytes));
    sender_.socket.flush();
  }

  std::size_t take_in() {
    std::size_t parcels = 0;
    receiver_.socket.read([&](std::string_view /*from*/, std::string_view bytes, Micros /*waited_us*/) {
      parcels += gatherer_.take(from_, bytes, {}).parcel ? 1 : 0;
    });
    return parcels;
  }

  WireEnd sender_;
  WireEnd receiver_;
  std::shared_ptr<const std::string> from_ = std::make_shared<const std::string>(sender_.contact);
  Buffer source_{kParcels * kLargeParcel};
  Buffer target_{kParcels * kLargeParcel};
  carrier::Gatherer gatherer_{
      [this](const attachment::Program& /*program*/, std::size_t size) { return target_.first(size); }};
  Micros messages_ = 0;
  double copy_ns_ = HUGE_VAL;
};

ByteCosts::End split(double small_ns, double large_ns) {
  // On a busy machine the difference could otherwise be next to nothing.
  const double byte_ns = std::max(large_ns - small_ns, large_ns / 2) / (kLargeParcel - kSmallParcel);
  return {kOnASharedCore * (small_ns - byte_ns * kSmallParcel), kOnASharedCore * byte_ns};
}

}  // namespace

ByteCosts time_bytes() {
  Pair pair;
  const ParcelTimes small = pair.time_parcels(kSmallParcel);
  const ParcelTimes large = pair.time_parcels(kLargeParcel);
  return {split(small.out_ns, large.out_ns), split(small.in_ns, large.in_ns), kOnASharedCore * pair.copied_byte_ns()};
}

}  // namespace hollowmere::self_timing
