#include "format/read_graph.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <algorithm>
#include <map>

#include "format/mistakes.h"
#include "format/text.h"
#include "model/graph.h"

namespace hollowmere::format {
namespace {

class Connector {
 public:
  Connector(const Fields& fields, const Plant& plant, Spec& spec) : fields_(fields), plant_(plant), spec_(spec) {}

  void run() {
    for (const Source& source : sources_of(spec_)) named_[plant_.nodes()[source.node].id] = sent_by(source.node);
    for_each("stages", [&](std::size_t index, const Fields& stage) { add_name(index, stage); });
    for_each("stages", [&](std::size_t index, const Fields& stage) { read_inputs(spec_.stages[index], stage); });
    for_each("stages", [&](std::size_t index, const Fields& stage) { check_inputs(index, stage); });
    for_each("sinks", [&](std::size_t index, const Fields& sink) {
      if (const auto from = sink.find("from"))
        (index == 0 ? spec_.sink_from : spec_.other_sinks[index - 1].from) = message_named(*from);
    });
    check_defaults();
    check_dead_ends();
    check_paths();
  }

 private:
  template <class Visit>
  void for_each(std::string_view key, Visit visit) const {
    const std::optional<Field> list = fields_.find(key);
    if (!list) return;
    const Items items = list->items();
    for (std::size_t index = 0; index < items.size(); ++index) visit(index, Fields(items[index]));
  }

  [[noreturn]] void fail_item(std::string_view key, std::size_t index, const std::string& cause) const {
    const Items items = fields_.get(key).items();
    items[index].fail(cause);
  }

  [[nodiscard]] std::string name_of(Message message) const {
    if (is_from_source(message)) return quote(plant_.nodes()[source_of(message)].id);
    const std::string& name = spec_.stages[stage_of(message)].name;
    return name.empty() ? fmt::format("stage {}", stage_of(message)) : quote(name);
  }

  void add_name(std::size_t index, const Fields& stage) {
    const std::string& name = spec_.stages[index].name;
    if (name.empty()) return;
    const auto [known, is_new] = named_.try_emplace(name, made_by(index));
    if (!is_new) {
      stage.get("name").fail(fmt::format("{} is also the name of {}", quote(name),
                                         is_from_source(known->second) ? "a source" : "another stage"));
    }
  }

  [[nodiscard]] Message message_named(const Field& field) const {
    if (const auto found = named_.find(field.text()); found != named_.end()) return found->second;
    Nearest nearest(field.text());
    for (const auto& [name, message] : named_) nearest.consider(name);
    field.fail("no source or stage is named " + quote(field.text()) + nearest.hint());
  }

  void read_inputs(Stage& stage, const Fields& fields) const {
    const std::optional<Field> from = fields.find("from");
    if (!from) return;
    const Items items = from->items();
    if (items.empty()) from->fail("is empty; leave it out to take from the stage before");
    for (const Field input : items) {
      const Message message = message_named(input);
      if (std::ranges::count(stage.from, message) > 0) input.fail(name_of(message) + " is named twice");
      stage.from.push_back(message);
    }
  }

  // The names on a way from `input` back to `stage`, in the order in which they feed each other. Empty if none leads
  // there.
  std::string cycle_through(Message input, Message stage, absl::flat_hash_set<Message>& seen) const {
    if (input == stage) return name_of(stage);
    if (is_from_source(input) || !seen.insert(input).second) return {};
    for (const Message earlier : frame_inputs_of(spec_, stage_of(input))) {
      if (const std::string way = cycle_through(earlier, stage, seen); !way.empty())
        return way + " feeds " + name_of(input);
    }
    return {};
  }

  void check_inputs(std::size_t index, const Fields& fields) const {
    const Messages inputs = frame_inputs_of(spec_, index);
    absl::flat_hash_set<Message> seen;
    for (const Message input : inputs) {
      if (const std::string way = cycle_through(input, made_by(index), seen); !way.empty())
        fail_item("stages", index, fmt::format("is part of a cycle: {} feeds {}", way, name_of(made_by(index))));
    }
    for (const Message input : inputs) {
      if (!is_from_source(input) && stage_of(input) > index)
        fields.get("from").fail(name_of(input) + " is a later stage; list each stage after those that it takes from");
    }
    if (spec_.stages[index].min_inputs > inputs.size()) {
      fields.get("min_inputs")
          .fail(fmt::format("is {}, but the stage has only {}", spec_.stages[index].min_inputs, inputs.size()));
    }
  }

  void check_defaults() const {
    if (!spec_.stages.empty() || spec_.other_sources.empty()) return;
    const std::string cause = R"(has several sources and no stage, so it needs "sinks" that each say "from" which)";
    if (!fields_.find("sinks")) fields_.get("sink").fail("the chain " + cause);
    for_each("sinks", [&](std::size_t index, const Fields& sink) {
      if (!sink.find("from")) fail_item("sinks", index, "the chain " + cause);
    });
  }

  // From the last stage back, so that the error names where a branch ends.
  void check_dead_ends() const {
    absl::flat_hash_set<Message> taken;
    for (const Sink& sink : sinks_of(spec_)) taken.insert(sink.from);
    for (std::size_t index = spec_.stages.size(); index-- > 0;) {
      if (!taken.contains(made_by(index))) fail_item("stages", index, name_of(made_by(index)) + " leads to no sink");
      for (const Message input : frame_inputs_of(spec_, index)) taken.insert(input);
    }
    const Sources sources = sources_of(spec_);
    for (std::size_t index = 0; index < sources.size(); ++index) {
      const Message message = sent_by(sources[index].node);
      if (!taken.contains(message)) fail_item("sources", index, name_of(message) + " leads to no sink");
    }
  }

  // Within the other limits there are at most 2^30, so the sums cannot overflow.
  void check_paths() const {
    std::vector<std::uint64_t> by_stage;
    const auto paths_to = [&](Message message) { return is_from_source(message) ? 1 : by_stage[stage_of(message)]; };
    for (std::size_t index = 0; index < spec_.stages.size(); ++index) {
      std::uint64_t paths = 0;
      for (const Message input : frame_inputs_of(spec_, index)) paths += paths_to(input);
      by_stage.push_back(paths);
    }
    std::uint64_t paths = 0;
    for (const Sink& sink : sinks_of(spec_)) paths += paths_to(sink.from);
    if (paths > kMaxPaths)
      fields_.get("stages").fail(
          fmt::format("make {} paths from a source to a sink; the limit is {}", paths, kMaxPaths));
  }

  const Fields& fields_;
  const Plant& plant_;
  Spec& spec_;
  std::map<std::string_view, Message> named_;
};

}  // namespace

void connect_graph(const Fields& fields, const Plant& plant, Spec& spec) { Connector(fields, plant, spec).run(); }

}  // namespace hollowmere::format
