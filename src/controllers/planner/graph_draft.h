#pragma once

#include <absl/functional/function_ref.h>
#include <optional>
#include <vector>

#include "model/remnant.h"

namespace hollowmere::planner {

// A graph's grant while it grows. A job may lack inputs, and a hop may lead nowhere yet.
class GraphDraft {
 public:
  struct Entry {
    Hop hop;
    Wire wire;
  };

  // The plant must outlive this.
  explicit GraphDraft(const Plant& plant) : plant_(&plant) {}
  // Starts with the hops of a grant that pass the test. A link stays only behind hops that stay, and so does a job
  // unless `keeps_later_jobs`.
  GraphDraft(const Plant& plant, const Grant& grant, absl::FunctionRef<bool(const WalkedHop&)> stays,
             bool keeps_later_jobs);

  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
  [[nodiscard]] NodeIndex node_after(HopIndex hop) const { return plant_->to(entries_[hop].hop.resource); }
  // The slot by which the hop is done, whichever chance its message takes.
  [[nodiscard]] std::int64_t end_of(HopIndex hop) const;
  [[nodiscard]] std::optional<HopIndex> job_of(std::size_t stage) const;
  // The hop that leaves the message on the node soonest.
  [[nodiscard]] std::optional<HopIndex> bringing(Message message, NodeIndex node) const;
  [[nodiscard]] bool has_input(HopIndex job, Message input) const;

  HopIndex add(Hop hop, Message message, std::optional<HopIndex> after);
  void connect(HopIndex input, HopIndex job) { entries_[job].wire.after.push_back(input); }

  // Every hop, for booking.
  [[nodiscard]] Grant as_it_is(const Spec& spec) const;
  // The hops that lead to the remnant's sinks, each after those that it follows. All of them must be reached.
  [[nodiscard]] Grant finished(const Spec& spec, const Remnant& remnant) const;

  std::optional<std::int32_t> release_us;  // set once it has a hop

 private:
  [[nodiscard]] Grant without_hops(const Spec& spec) const;
  HopIndex append_to(Grant& grant, const Spec& spec, HopIndex hop, std::vector<std::optional<HopIndex>>& places) const;

  const Plant* plant_;
  std::vector<Entry> entries_;
};

}  // namespace hollowmere::planner
