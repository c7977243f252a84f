#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "net/address.h"
#include "net/loop.h"
#include "net/postcard.h"

namespace hollowmere::net {

// Takes the postcards of the accepted connections that live on one loop, and sends the replies. Use it only on that
// loop's thread, and destroy it once the loop has stopped.
class Letterbox {
 public:
  class Addressee {
   public:
    // Returns the reply, whose frame it may keep in `room`.
    virtual Postcard reply_to(const Postcard& question, std::string& room) = 0;

   protected:
    ~Addressee() = default;
  };

  explicit Letterbox(Loop& loop);
  ~Letterbox();

  // Has them all share one UDP port, before their loops run. Throws std::runtime_error, and then none is open.
  static void open_all(std::span<Letterbox* const> boxes, const Address& address);
  // From 1, or 0 while it is not open.
  [[nodiscard]] std::uint8_t number() const { return number_; }

  void add(const PostcardSeal& seal, Addressee& addressee) {
    holders_.insert_or_assign(seal.label(), Holder{seal, &addressee});
  }
  void remove(const PostcardSeal& seal) { holders_.erase(seal.label()); }

  // Call it between the loop's turns. In the loop's own order, postcards wait behind every stream that has data. A
  // controller that is late for those must answer postcards first, or its agents would never return to them.
  void look_if_overdue();

 private:
  struct Port;
  struct Holder {
    PostcardSeal seal;
    Addressee* addressee;
    std::uint64_t last_number = 0;
  };

  void wait();
  void look();
  // Returns how many it has read.
  int answer_batch();
  // Puts the reply in place of the question, and returns its length. 0 if there is none.
  std::size_t answer(Postcard::Packet& packet, std::size_t length);

  std::unique_ptr<Port> port_;
  std::uint8_t number_ = 0;
  absl::flat_hash_map<std::uint64_t, Holder> holders_;  // by label
  std::string room_;
  Micros looked_at_ = 0;
  Micros counting_since_ = 0;
  std::int64_t counted_ = 0;
  bool is_busy_ = false;
};

}  // namespace hollowmere::net
