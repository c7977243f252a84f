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

PartWords::PartWords(std::unique_ptr<Shelf> shelf, Micros began_us, const Moment& now)
    : shelf_(std::move(shelf)), began_us_(began_us), counted_us_(now.plant) {
  const std::optional<Kept> kept = read_from<Kept>(shelf_.get());
  if (!kept || kept->told.until_us < now.plant - kPartsAreRemembered ||
      kept->told.until_us > now.plant + kLongestStandingPeriod)
    return;
  told_ = kept->told;
  place_ = {kept->run, kept->parts};
  last_told_us_ = told_->until_us - 1;
}

void PartWords::keep() {
  if (shelf_) shelf_->write(told_ ? encode(Kept{*told_, place_.run, place_.parts}) : "");
}

// Another host's stint shows that it has had the sink, unless the chain has been gone since.
void PartWords::look_at(const Instance& instance, Micros first_us, bool has_several_hosts) {
  const Micros period_us = instance.end_us - instance.start_us;
  if (first_us > last_told_us_ || (has_several_hosts && instance.start_us - period_us >= next_us_)) {
    left_us_ = std::min(left_us_, next_us_);
    open_from_us_ = kNever;
  }
  first_us_ = first_us;
  next_us_ = std::max(next_us_, instance.name_us + period_us);
}

// A stint in which nothing has been told yet begins with the count of the host before, or in doubt.
void PartWords::note_rival() {
  if (last_told_us_ >= first_us_) lose_count();
}

// What the host before has handed on holds only if it ends where this stint begins, and nothing has been told since.
void PartWords::resume(const std::optional<protocol::PartsTold>& handed_on) {
  const Micros left_us = std::exchange(left_us_, kNever);
  const bool holds = handed_on && handed_on->until_us >= first_us_ && has_told_none();
  if (holds && handed_on->none_from_us.value_or(kNever) <= left_us) return;
  told_ = holds && !handed_on->none_from_us ? handed_on : std::nullopt;
  place_ = {};
}

void PartWords::lose_count() {
  open_from_us_ = kNever;
  counted_us_ = next_us_;
  if (std::exchange(told_, std::nullopt)) keep();
}

void PartWords::restart(const Moment& now) {
  lose_count();
  *this = PartWords(std::move(shelf_), now.plant, now);
}

std::optional<protocol::PartsTold> PartWords::settled() const {
  if (told_ && left_us_ == kNever && taken_ == place_) return {{told_->series, told_->count, told_->ends_us, next_us_}};
  if (has_told_none()) return {{.until_us = next_us_, .none_from_us = first_us_}};
  return std::nullopt;
}

// How many of its parts the sink knows of. None if it may have missed parts of another series.
std::optional<std::uint64_t> PartWords::told_of(const Manifest& manifest) const {
  if (!told_) return std::nullopt;
  if (told_->series == manifest.series && told_->count <= manifest.count) return told_->count;
  const bool follows = told_->series != manifest.series && manifest.follows_us != 0 &&
                       manifest.follows_us <= told_->ends_us && manifest.series > told_->series;
  return follows ? std::optional<std::uint64_t>(0) : std::nullopt;
}

void PartWords::begin_run(bool is_in_doubt, const Moment& now) {
  taken_ = {std::max(now.local, place_.run + 1), 0};
  place_ = {taken_.run, is_in_doubt ? 1U : 0U};
  skipped_ = 0;
  if (is_in_doubt) path_told_ = Cause::none;
}

Cause PartWords::cause_of(const Part& part) const {
  if (part.fate != Fate::on_time) return Message{{.frame = {.fate = part.fate}}}.cause();
  const auto known = causes_.find(part.instance_us);
  return known != causes_.end() ? known->second : Cause::lost;
}

PartWords::Told PartWords::tell(Result result, const Message& message,
                                const std::optional<protocol::PartsTold>& handed_on, const Moment& now) {
  const Micros name_us = micros(result.instance.name);
  open_from_us_ = std::min(open_from_us_, name_us);
  last_told_us_ = name_us;
  const std::optional<Manifest> manifest = manifest_of(message);
  if (!manifest) {
    if (result.cause == Cause::none || result.cause == Cause::nothing) result.cause = Cause::lost;
    if (causes_.size() == kMostCauses) causes_.erase(causes_.begin());
    causes_[name_us] = result.cause;
    note_path(result.instance, result.cause);
    return {};
  }
  if (left_us_ != kNever) resume(handed_on);
  const std::optional<std::uint64_t> told = told_of(*manifest);
  if (!told || place_.run == 0) begin_run(!told, now);
  const auto is_open = [&](const Part& part) { return part.instance_us >= (told ? began_us_ : open_from_us_); };
  const std::uint64_t open = std::ranges::count_if(manifest->parts, is_open);
  const std::uint64_t untold = told ? manifest->count - *told : open;
  const std::size_t named = std::min(untold, open);
  skipped_ += static_cast<std::uint32_t>(untold - named);
  place_.parts += untold - named;
  if (untold > 0) counted_us_ = name_us;
  std::vector<Word> words;
  const Part* own = manifest->frame_of(name_us);
  const auto is_own = [&](const Part& part) { return &part == own; };
  const std::ptrdiff_t own_left = manifest->parts.end() - std::ranges::find_if(manifest->parts, is_own);
  for (auto left = static_cast<std::ptrdiff_t>(named); left > 0; --left) {
    const Part& part = *(manifest->parts.end() - left);
    const Duration since(part.taken_us - name_us);
    Result word = &part == own ? result : Result{.instance = result.instance, .cause = cause_of(part)};
    if (&part != own) {
      // Each word's instance is later than the last one's.
      word.instance.name += Duration(own_left - left);
      word.lease = result.lease;
      if (part.fate >= Fate::absent && part.fate <= Fate::too_large) word.stage = 0;
    }
    word.deadline = result.deadline + since;
    // It is no miss of its instance, which has come in time.
    if (word.cause == Cause::none && micros(word.deadline) < now.local)
      word = {.instance = word.instance, .deadline = word.deadline, .cause = Cause::late, .lease = word.lease};
    word.taken = result.instance.release + since;
    word.part_tag = part.tag;
    word.skipped = std::exchange(skipped_, 0);
    ++place_.parts;
    word.place = last_word_ = place_;
    words.push_back({std::move(word), part.is_beyond_rate});
  }
  told_ = {manifest->series, manifest->count, manifest->ends_us, next_us_};
  keep();
  open_from_us_ = name_us + 1;
  causes_.clear();
  if (!words.empty()) told_us_ = now.plant;
  return {std::move(words), static_cast<std::uint32_t>(untold)};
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

std::optional<Result> PartWords::word_of_path(Micros first_us, const Moment& now) {
  if (now.plant >= silent_from_us_) {
    silent_from_us_ = kNever;
    note_path(latest_, Cause::lost);
  }
  const bool is_due = path_ != path_told_ || skipped_ > 0 || now.plant >= told_us_ + kTellOfPathEvery;
  if (!std::exchange(has_news_, false) || !is_due || micros(latest_.name) < first_us) return std::nullopt;
  std::tie(path_told_, told_us_) = std::tie(path_, now.plant);
  // The count is an earlier stint's until one of this stint's manifests has had its turn.
  const bool has_count = last_told_us_ >= first_us && left_us_ == kNever;
  // Nothing is lost if it is taken late.
  return Result{.instance = latest_,
                .deadline = host_time(now.local + kSecond),
                .cause = path_,
                .skipped = has_count ? std::exchange(skipped_, 0) : 0,
                .place = has_count ? place_ : attachment::Place{},
                .is_idle = true};
}

}  // namespace hollowmere::carrier
