#include "ends/part_words.h"

#include <algorithm>

namespace hollowmere::carrier {
namespace {

using attachment::Cause;
using attachment::Result;

constexpr Micros kTellOfPathEvery = 250 * kMillisecond;
constexpr Micros kLongestSilence = kLongestStandingPeriod + 800 * kMillisecond;
constexpr std::size_t kMostCauses = 256;

}  // namespace

// How many of its parts need no word from this agent.
std::uint64_t PartWords::told_of(const Manifest& manifest) const {
  if (began_us_ == manifest.began_us) return std::min(count_, manifest.count);
  if (manifest.began_us >= open_from_us_) return 0;
  const auto is_open = [&](const Part& part) { return part.instance_us >= open_from_us_; };
  return manifest.count - std::ranges::count_if(manifest.parts, is_open);
}

Cause PartWords::cause_of(const Part& part) const {
  if (part.fate != Fate::on_time) return Message{{.frame = {.fate = part.fate}}}.cause();
  const auto known = causes_.find(part.instance_us);
  return known != causes_.end() ? known->second : Cause::lost;
}

std::vector<PartWords::Word> PartWords::tell(Result result, const Message& message, const Moment& now) {
  std::vector<Word> words;
  const Micros name_us = micros(result.instance.name);
  open_from_us_ = std::min(open_from_us_, name_us);
  const std::optional<Manifest> manifest = manifest_of(message);
  if (!manifest) {
    if (result.cause == Cause::none || result.cause == Cause::nothing) result.cause = Cause::lost;
    if (causes_.size() == kMostCauses) causes_.erase(causes_.begin());
    causes_[name_us] = result.cause;
    note_path(result.instance, result.cause);
    return words;
  }
  const std::uint64_t untold = manifest->count - told_of(*manifest);
  const std::size_t named = std::min<std::uint64_t>(untold, manifest->parts.size());
  skipped_ += static_cast<std::uint32_t>(std::min<std::uint64_t>(untold - named, UINT32_MAX));
  const Part* own = manifest->frame_of(name_us);
  for (std::size_t left = named; left > 0; --left) {
    const Part& part = manifest->parts[manifest->parts.size() - left];
    const Duration since(part.taken_us - name_us);
    Result word = &part == own ? result : Result{.instance = result.instance, .cause = cause_of(part)};
    if (&part != own) {
      // Each word's instance is later than the last one's.
      word.instance.name -= Duration(left);
      word.lease = result.lease;
      if (part.fate >= Fate::absent && part.fate <= Fate::too_large) word.stage = 0;
    }
    word.deadline = result.deadline + since;
    word.taken = result.instance.release + since;
    word.part_tag = part.tag;
    word.skipped = std::exchange(skipped_, 0);
    words.push_back({std::move(word), part.is_beyond_rate});
  }
  std::tie(began_us_, count_) = std::tie(manifest->began_us, manifest->count);
  open_from_us_ = name_us + 1;
  causes_.clear();
  if (!words.empty()) told_us_ = now.plant;
  return words;
}

void PartWords::note_path(const attachment::Instance& instance, Cause cause) {
  if (instance.name < latest_.name) return;
  std::tie(latest_, path_, has_news_) = std::tuple(instance, cause, true);
}

// A frame that a program has failed on, or that was a little late, says nothing against the path.
void PartWords::hear(const attachment::Instance& instance, const Message& message, const Moment& now) {
  if (message.manifest.empty()) return;
  const bool is_bad =
      message.label.frame.fate < Fate::jitter || (message.cause() == Cause::absent && message.is_idle());
  note_path(instance, is_bad ? message.cause() : Cause::nothing);
  silent_from_us_ = now.plant + kLongestSilence;
}

std::optional<Result> PartWords::word_of_path(const Moment& now) {
  if (now.plant >= silent_from_us_) {
    silent_from_us_ = kNever;
    note_path(latest_, Cause::lost);
  }
  const bool is_due = path_ != path_told_ || skipped_ > 0 || now.plant >= told_us_ + kTellOfPathEvery;
  if (!std::exchange(has_news_, false) || !is_due) return std::nullopt;
  std::tie(path_told_, told_us_) = std::tie(path_, now.plant);
  // Nothing is lost if it is taken late.
  return Result{.instance = latest_,
                .deadline = host_time(now.local + kSecond),
                .cause = path_,
                .skipped = std::exchange(skipped_, 0),
                .is_idle = true};
}

void PartWords::pass_on(Micros until_us) {
  if (open_from_us_ >= until_us) return;
  began_us_.reset();
  open_from_us_ = kNever;
  causes_.clear();
}

}  // namespace hollowmere::carrier
