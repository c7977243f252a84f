#include "feed/contacts.h"

#include "base/codec.h"
#include "protocol/management.h"

namespace hollowmere::feed {

std::vector<Contacts::Session> Contacts::set(const protocol::Contact& contact) {
  std::vector<Session> sessions;
  if (std::exchange(contacts_[contact.node], contact) == contact) return sessions;
  for (auto told = told_.lower_bound({contact.node, 0}); told != told_.end() && told->first == contact.node; ++told)
    sessions.push_back(told->second);
  return sessions;
}

void Contacts::introduce(NodeIndex node, Session session, std::string& messages) {
  const auto contact = contacts_.find(node);
  if (contact == contacts_.end() || !told_.emplace(node, session).second) return;
  told_by_session_[session].push_back(node);
  Encoder(messages).put(protocol::ToAgent(contact->second));
}

void Contacts::forget(Session session) {
  const auto known = told_by_session_.extract(session);
  if (!known) return;
  for (const NodeIndex node : known.mapped()) told_.erase({node, session});
}

}  // namespace hollowmere::feed
