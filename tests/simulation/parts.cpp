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
  pushed.push_back({world_.now(), source.node, recipe});
  return {.source = source, .frame = marked(tag, bytes), .part_tag = tag, .recipe = std::move(recipe)};
}

void Parts::note_uptake(const attachment::Push& push, NodeIndex agent, Uptake uptake) {
  Pushed& part = logs_[push.source.name].pushed.at(std::stoul(push.part_tag));
  world_.trace("agent {} answers {} to part {} of {}", agent, static_cast<int>(uptake), std::stoul(push.part_tag),
               push.source.name);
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
  Heard& next = next_[sink];
  if (result.place.run != 0) {
    const attachment::Place last = std::exchange(places_[{sink, agent}], result.place);
    const std::uint64_t before = result.place.parts - (result.is_idle ? 0 : 1);
    next.skipped += last.run == result.place.run ? before - last.parts : result.skipped;
    next.may_have_skipped |= last.run != result.place.run && before != result.skipped;
  }
  if (result.is_idle) return log.of_path.push_back({0, world_.now(), result.cause, result.skipped, agent});
  const std::size_t number = std::stoul(result.part_tag.value());
  const Cause cause = is_late && result.cause == Cause::none ? Cause::late : result.cause;
  world_.trace("sink {} hears of part {}, from agent {}, with cause {}; {}{} are skipped", sink.name, number, agent,
               static_cast<int>(cause), next.may_have_skipped ? "at least " : "", next.skipped);
  world_.require(!log.pushed.at(number).takers.empty(), "part {} of {} is told, though no agent took it", number,
                 sink.name);
  world_.require(result.cause != Cause::none || result.payload.text().starts_with(*result.part_tag),
                 "part {} has another's result", number);
  log.heard[sink.node].push_back({number, world_.now(), cause, next.skipped, agent, next.may_have_skipped});
  next = {};
}

const Parts::Log& Parts::log_of(const std::string& chain) const {
  static const Log kEmpty;
  const auto found = logs_.find(chain);
  return found == logs_.end() ? kEmpty : found->second;
}

void Parts::require_accounted_for() const {
  for (const auto& [chain, log] : logs_) {
    for (const Pushed& part : log.pushed)
      world_.require(part.takers.size() <= 1, "two hosts took part {} of {}", &part - log.pushed.data(), chain);
    for (const auto& [sink, words] : log.heard) {
      std::map<std::string, std::size_t> next;  // by camera
      for (const Heard& word : words) {
        const std::string& camera = log.pushed[word.number].camera;
        const std::size_t first = std::exchange(next[camera], word.number + 1);
        world_.require(first <= word.number, "part {} of {} is told after part {}", word.number, chain, first - 1);
        const auto is_due = [&](const Pushed& part) { return part.camera == camera && !part.takers.empty(); };
        const auto missed = std::ranges::count_if(std::span(log.pushed).subspan(first, word.number - first), is_due);
        world_.require(word.may_have_skipped ? word.skipped <= missed : word.skipped == missed,
                       "{} skips {} before part {} of {}, and has missed {}", sink, word.skipped, word.number, chain,
                       missed);
        world_.count("parts that had a word");
        world_.count("parts that were counted as skipped", word.skipped);
        world_.count("parts that were missed where nobody knew how many", missed - word.skipped);
        if (&word == &words.front()) continue;
        if (word.may_have_skipped) world_.count("words before which nobody knew how many parts were missed");
        if (word.may_have_skipped) continue;
        const Heard& last = *(&word - 1);
        if (last.agent != word.agent) world_.count("counts of parts that went on at a sink's next host");
        if (log.pushed[last.number].takers != log.pushed[word.number].takers)
          world_.count("counts of parts that went on at a camera's next host");
      }
    }
  }
}

}  // namespace hollowmere::simulation
