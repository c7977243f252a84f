#include "agent/handovers.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::agent {

void Handovers::expect(const Stint& stint, const dataplane::Moment& now) {
  // A timed change's instant may be hours ahead, and its sources have long heard of it by then.
  const Micros left_us = std::max({stint.from_us, stint.after_us, now.plant}) + kSecond - now.plant;
  if (left_us < 2 * micros(timers::kPromise))
    hurries_until_local_ = std::max(hurries_until_local_, now.local + left_us);
}

void Handovers::follow(const protocol::HostWord& word, const dataplane::Moment& now) {
  const bool is_next_host = grants_.has_node(word.to);
  for (const protocol::EndNews& news : word.news) {
    if (news.stints.size() < 2) continue;
    const Stint& last = news.stints.back();
    if (!is_instant(last.from_us) || !is_instant(last.after_us)) continue;
    expect(last, now);
    if (last.host != word.to) continue;
    if (news.end.is_source) {
      if (is_next_host) grants_.take_over(news.chain, last.from_us, news.version.ledger_us, now);
    } else if (news.version.inferences > 0 && news.version.inferred_by == word.boot) {
      dataplane_.put_off_duty({chain_key(news.chain), news.end.device}, last.from_us, is_next_host, now);
    }
  }
}

}  // namespace hollowmere::agent
