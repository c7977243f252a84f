#pragma once

#include "model/stamp.h"

namespace hollowmere::ledger {

// An equal author, for many statuses to share. One without a message is kept for good, and its pointer counts no
// references: that count would be changed by several threads at once for every revision.
AuthorPtr to_share(const AuthorPtr& author);

}  // namespace hollowmere::ledger
