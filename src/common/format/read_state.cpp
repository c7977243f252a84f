#include "format/read_state.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <map>

#include "analysis/state_host.h"
#include "format/real.h"
#include "format/text.h"
#include "model/state.h"
#include "model/state_copy.h"

namespace hollowmere::format {
namespace {

// A status holds a spec some levels down, and must stay within kMaxDepth.
constexpr std::size_t kMaxParamsDepth = 16;

// With the keys in order.
void write_value(std::string& out, const Field& field, std::size_t depth) {
  const boost::json::value& value = field.value();
  if (value.is_structured() && depth == kMaxParamsDepth)
    field.fail(fmt::format("is nested too deeply; the limit is {} levels", kMaxParamsDepth));
  if (value.is_array()) {
    write_list(out, field.items(), [&](const Field& item) { write_value(out, item, depth + 1); });
  } else if (value.is_object()) {
    std::map<std::string_view, const boost::json::value*> members;
    for (const auto& member : value.get_object()) members[member.key()] = &member.value();
    out += '{';
    for (const auto& [key, member] : members) {
      if (out.back() != '{') out += ',';
      write_string(out, key);
      write_value(out += ':', Field(*member, field, key), depth + 1);
    }
    out += '}';
  } else if (value.is_string()) {
    write_string(out, value.get_string());
  } else if (value.is_double()) {
    write_real(out, value.get_double());
  } else {
    out += boost::json::serialize(value);
  }
}

void check_state(const Field& state_bytes, const Plant& plant, const Spec& spec, std::size_t stage) {
  const auto id_of = [&](NodeIndex node) { return quote(plant.nodes()[node].id); };
  const NodeIndex keeper = keeper_of(spec, stage).node;
  for (const Sink& sink : sinks_of(spec)) {
    if (sink.node == keeper || !leads_to(spec, made_by(stage), sink.from)) continue;
    state_bytes.fail(fmt::format(
        "a stage with state may lead to only one sink, and this one leads to {} and {}: after a failure they could "
        "have heard different results. Feed one of them from an earlier stage, or from the other's program",
        id_of(keeper), id_of(sink.node)));
  }
  if (std::ranges::count(sources_of(spec), keeper, &Source::node) > 0) {
    state_bytes.fail(
        fmt::format("the sink {} keeps this state and sends it back, so it cannot also be a source. "
                    "Describe the source and the sink as two devices",
                    id_of(keeper)));
  }
  if (plant.nodes()[keeper].hosts.size() > 1) {
    state_bytes.fail(
        fmt::format("the agent of the sink {} keeps this state, which would be lost when the sink went to "
                    "another of its hosts. Give that device one host, or an agent of its own",
                    id_of(keeper)));
  }
  if (const std::optional<NodeIndex> host = analysis::host_shared_with_keeper(plant, spec, stage)) {
    state_bytes.fail(
        fmt::format("{} hosts the sink {} and keeps this state, which would be lost with that one machine if the "
                    R"(stage ran there too. Give the stage an "on" or "needs" that leaves it out)",
                    id_of(*host), id_of(keeper)));
  }
  for (std::size_t later = stage; later < spec.stages.size(); ++later) {
    if (!leads_to(spec, made_by(stage), made_by(later))) continue;
    if (spec.stages[later].min_inputs > 0) {
      state_bytes.fail(
          fmt::format("no turn may go without its state, so neither this stage nor one after it may have "
                      R"("min_inputs", as stages[{}] does. Join the inputs in an earlier stage)",
                      later));
    }
    if (spec.attached && bytes_of(spec, made_by(later)) > kMaxAttachedBytes) {
      state_bytes.fail(fmt::format("with this state, stages[{}] would send {} bytes; an attached chain's limit is {}",
                                   later, bytes_of(spec, made_by(later)), kMaxAttachedBytes));
    }
  }
}

}  // namespace

std::string read_params(const Field& field) {
  std::string text;
  write_value(text, field, 0);
  if (text.size() > kMaxParamsBytes)
    field.fail(fmt::format("takes {} bytes as JSON without spaces; the limit is {}", text.size(), kMaxParamsBytes));
  return text;
}

void place_copies(Spec& spec) {
  for (std::size_t index = 0; index < spec.stages.size(); ++index) {
    Stage& stage = spec.stages[index];
    if (is_copy(stage) && stage.state_bytes > 0 && stage.on.empty()) stage.on = {keeper_of(spec, index).node};
  }
}

void check_states(const Fields& fields, const Plant& plant, const Spec& spec) {
  if (!has_state(spec)) return;
  const Field list = fields.get("stages");
  const Items stages = list.items();
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const Field item = stages[stage];
    if (spec.stages[stage].state_bytes > 0) check_state(Fields(item).get("state_bytes"), plant, spec, stage);
  }
}

}  // namespace hollowmere::format
