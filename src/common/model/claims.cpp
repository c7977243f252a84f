#include "model/claims.h"

namespace hollowmere {
namespace {

absl::InlinedVector<const Grant*, 4> lasting_grants_of(const Version& version) {
  absl::InlinedVector<const Grant*, 4> grants;
  for (const Holding& holding : version.grants) {
    if (holding.phase != Phase::draining) grants.push_back(holding.grant.get());
  }
  return grants;
}

}  // namespace

absl::InlinedVector<SpecClaim, 2> claims_of(const Chain& chain) {
  absl::InlinedVector<SpecClaim, 2> claims;
  if (chain.old_room) {
    const OldRoom& room = **chain.old_room;
    claims.push_back({SpecClaim::old_room, chain.committed().spec, {}, room.change});
    for (const GrantPtr& grant : room.grants) claims.back().grants.push_back(grant.get());
  }
  for (const Version* version : chain.all_versions()) {
    if (!version->over()) claims.push_back({SpecClaim::version, version->spec, lasting_grants_of(*version)});
    for (const Holding& holding : version->grants) {
      if (holding.phase == Phase::draining)
        claims.push_back({SpecClaim::draining, holding.spec, {holding.grant.get()}});
    }
  }
  if (const Candidate* edit = chain.immediate(); edit != nullptr && edit->previous && !chain.committed().over())
    claims.push_back({SpecClaim::before_edit, *edit->previous, lasting_grants_of(chain.committed()), edit->change});
  return claims;
}

}  // namespace hollowmere
