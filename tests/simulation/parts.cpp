#include "simulation/parts.h"

#include <cstring>

namespace hollowmere::simulation {
namespace {

using attachment::Buffer;
using attachment::Cause;
using attachment::Uptake;

Buffer marked(const std::string& tag, std::size_t bytes) {
  Buffer buffer(bytes);
  std::memcpy(buffer.data(), tag.data(), tag.size());
  return buffer;
}

}  // namespace

attachment::Push Parts::trigger(const attachment::Program& source, std::string recipe, std::size_t bytes,
                                std::size_t tag_bytes) {
  std::vector<Pushed>& pushed = logs_[source.name].pushed;
  const std::string tag = fmt::format("{:<{}}", pushed.size(), tag_bytes);
  world_.trace("part {} of {} is triggered", pushed.size(), source.name);
  pushed.push_back({world_.now(), recipe});
  return {.source = source, .frame = marked(tag, bytes), .part_tag = tag, .recipe = std::move(recipe)};
}

void Parts::note_uptake(const attachment::Push& push, NodeIndex agent, Uptake uptake) {
  Pushed& part = logs_[push.source.name].pushed.at(std::stoul(push.part_tag));
  world_.trace("agent {} answers {} to part {}", agent, static_cast<int>(uptake), std::stoul(push.part_tag));
  if (uptake > Uptake::beyond_rate) return;
  part.takers.push_back(agent);
  part.is_beyond_rate |= uptake == Uptake::beyond_rate;
}

void Parts::work(const attachment::Turn& turn, attachment::Done& done) {
  const std::string& tag = turn.part_tag.value();
  const std::string& recipe = logs_[turn.instance.chain].pushed.at(std::stoul(tag)).recipe;
  world_.require(turn.input.text().starts_with(tag), "a stage got another frame than that of part {}", tag);
  world_.require(turn.params.text() == (recipe.empty() ? "" : recipe + '\0'), "part {} has the params {}", tag,
                 turn.params.text());
  done.output = marked(tag, turn.output_bytes);
}

void Parts::hear(const attachment::Program& sink, NodeIndex agent, const attachment::Result& result, bool is_late) {
  Log& log = logs_[sink.name];
  skipped_[sink] += result.skipped;
  if (result.is_idle) return log.of_path.push_back({0, world_.now(), result.cause, result.skipped, agent});
  const std::size_t number = std::stoul(result.part_tag.value());
  const Cause cause = is_late && result.cause == Cause::none ? Cause::late : result.cause;
  world_.trace("sink {} hears of part {}, with cause {}", sink.name, number, static_cast<int>(cause));
  std::vector<Heard>& heard = log.heard[sink.node];
  world_.require(heard.empty() || heard.back().number < number, "part {} is told after part {}", number,
                 heard.empty() ? 0 : heard.back().number);
  world_.require(!log.pushed.at(number).takers.empty(), "part {} is told, though no agent took it", number);
  world_.require(result.cause != Cause::none || result.payload.text().starts_with(*result.part_tag),
                 "part {} has another's result", number);
  heard.push_back({number, world_.now(), cause, std::exchange(skipped_[sink], 0), agent});
}

}  // namespace hollowmere::simulation
