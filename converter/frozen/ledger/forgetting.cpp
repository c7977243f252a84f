
#include <algorithm>
#include <limits>

#include "converter/frozen/ledger/ledger.h"

namespace frozen::ledger {

Outcome Ledger::run(const Forget& forget) {
  while (tables_.retired.size() > forget.retired) store_.forget_oldest(tables_);
  if (tables_.decisions.size() > forget.results) {
    const RefusalPtr gone =
        make_refusal(Reason::history_gone, "a request with this key has been decided; its result is no longer kept");
    tables_.decisions.blank_before(tables_.decisions.end_position() - forget.results,
                                   {.refusal = gone, .refused_step = Outcome::kNoStep});
  }
  while (tables_.changeover_statuses.size() > forget.changeover_statuses && tables_.changeovers.size() > 1)
    tables_.forget_changeover();
  for (std::size_t topic = 0; topic < std::min(forget.history.size(), History::kTopics); ++topic)
    tables_.history.keep_newest(topic, forget.history[topic]);
  return {};
}

}  // namespace frozen::ledger
