#include "frames/message.h"

namespace hollowmere::carrier {

using attachment::Cause;

Lineage Lineage::lent(GrantId from, GrantId to, StageSet behind) const {
  if (from == to || behind == 0) return *this;
  if (lender == to) return {spared, behind & ~borrowed, from};
  return {spared, behind, borrowed == 0 ? from : borrowed == behind ? lender : 0};
}

Cause Message::cause() const {
  switch (label.frame.fate) {
    case Fate::lost:
      return Cause::lost;
    case Fate::no_grant:
      return Cause::no_grant;
    case Fate::host_lag:
    case Fate::jitter:
      return Cause::late;
    case Fate::absent:
      return Cause::absent;
    case Fate::overran:
      return Cause::overran;
    case Fate::failed:
      return Cause::failed;
    case Fate::too_large:
      return Cause::too_large;
    case Fate::on_time:
      break;
  }
  return is_nothing() ? Cause::nothing : Cause::none;
}

std::optional<std::uint8_t> Message::culprit() const {
  const Fate fate = label.frame.fate;
  return fate >= Fate::absent && fate <= Fate::too_large ? std::optional(label.culprit) : std::nullopt;
}

StageSet stages_behind(const Spec& spec, hollowmere::Message message) {
  if (is_from_source(message)) return 0;
  StageSet stages = StageSet{1} << stage_of(message);
  for (const hollowmere::Message input : inputs_of(spec, stage_of(message))) stages |= stages_behind(spec, input);
  return stages;
}

StageSet stages_passed(const Flow& flow, const Message& message) {
  if (message.cause() != Cause::none) return 0;
  return stages_behind(*flow.holding.spec, flow.places[message.label.frame.hop].message) & ~message.lineage.spared;
}

}  // namespace hollowmere::carrier
