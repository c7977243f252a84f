#pragma once

#include "admission/write.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {

// The controller, as admissions see it.
class Context {
 public:
  // There is one whenever the controller serves, and from then on.
  [[nodiscard]] virtual const ledger::Ledger& ledger() const = 0;
  [[nodiscard]] virtual Micros now() const = 0;  // the host's clock
  [[nodiscard]] virtual Micros plant_now() const = 0;
  // It has a leader, and has applied all that earlier leaders committed.
  [[nodiscard]] virtual bool serving() const = 0;
  // The refusal for a request that has waited for the log since then, if that is too long.
  [[nodiscard]] virtual RefusalPtr overdue(Micros since) const = 0;
  // The plant time of the last word from that node's agent.
  [[nodiscard]] virtual Micros heard_us(NodeIndex node) const = 0;
  // A failure may have been reported that the ledger does not know of. Its chains come first for any room.
  [[nodiscard]] virtual bool is_alarmed() const = 0;
  // The nodes beside which that is, ascending. None if it may be anywhere.
  [[nodiscard]] virtual std::vector<NodeIndex> alarmed_nodes() const { return {}; }
  [[nodiscard]] virtual std::int64_t plans_for_advice() const = 0;

  virtual void answer(RequestId id, Answer answer) = 0;

 protected:
  ~Context() = default;
};

}  // namespace hollowmere::admission
