// How effects are stored in the log.

#include "ledger/effects.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "base/difference.h"

namespace hollowmere::ledger {
namespace {

// A status that the ledger had before the first of the effects, and that one of them goes on from or answers with.
struct KnownStatus {
  std::string_view id;
  Revision revision = 0;
  TAGS(id = 1, revision = 2);
};

// Statuses, specs, grants and authors are each named by a number. The known statuses come first, with their specs and
// grants in the order of for_each_shared(). Then come the new ones.
struct Stored {
  std::vector<KnownStatus> known;
  std::vector<SpecPtr> specs;
  std::vector<GrantPtr> grants;
  std::vector<AuthorPtr> authors;
  std::string_view items;  // a message whose fields are numbered by Item
  std::uint32_t count = 0;
  TAGS(known = 1, specs = 2, grants = 3, authors = 4, items = 5, count = 6);
};

enum Item : std::uint8_t {
  kBookkeeping = 1,  // it begins the next Effects
  kBefore,           // the status that the next kAfter goes on from; a new id has none
  kAfter,
  kOutcome,
  kRare,
  kSmallTables,
};

template <class T>
concept Numbered = std::same_as<T, Spec> || std::same_as<T, Grant> || std::same_as<T, Author>;

void for_each_shared(const Chain& status, const auto& visit) {
  visit(status.spec);
  for (const Holding& holding : status.grants) {
    visit(holding.spec);
    visit(holding.grant);
  }
}

// Gives out the numbers, and puts what is new into `stored`.
class Numbering {
 public:
  explicit Numbering(Stored& stored) : stored_(stored) {}

  void add_known(const Chain& status) {
    if (!statuses_.try_emplace(status.revision, statuses_.size()).second) return;
    stored_.known.push_back({status.id(), status.revision});
    for_each_shared(status,
                    [this](const auto& object) { objects_.try_emplace(object.get(), this->count_of(object)++); });
  }
  void add_new(const Chain& status) { statuses_.emplace(status.revision, statuses_.size()); }

  [[nodiscard]] std::size_t number_of(const std::same_as<ChainPtr> auto& status) const {
    return statuses_.at(status->revision);
  }

  template <Numbered T>
  std::size_t number_of(const std::shared_ptr<const T>& object) {
    const auto [entry, is_new] = objects_.try_emplace(object.get(), count_of(object));
    if (is_new) {
      ++count_of(object);
      std::get<std::vector<std::shared_ptr<const T>>&>(std::tie(stored_.specs, stored_.grants, stored_.authors))
          .push_back(object);
    }
    return entry->second;
  }

 private:
  template <class T>
  struct Count {
    std::size_t value = 0;
  };

  template <class T>
  std::size_t& count_of(const std::shared_ptr<const T>& /*kind*/) {
    return std::get<Count<T>>(counts_).value;
  }

  Stored& stored_;
  absl::flat_hash_map<Revision, std::size_t> statuses_;
  absl::flat_hash_map<const void*, std::size_t> objects_;
  std::tuple<Count<Spec>, Count<Grant>, Count<Author>> counts_;
};

// Finds what the numbers stand for. It points into `stored`, and into the statuses that it holds.
class Directory {
 public:
  Directory(const Stored& stored, const Ledger& ledger) {
    in_waves(stored.known, [&](std::span<const KnownStatus> wave) {
      Wave::List<std::string_view> ids;
      for (const KnownStatus& known : wave) ids.push_back(known.id);
      ledger.prefetch(ids);
      for (const auto& [id, revision] : wave) {
        const ChainPtr& status = statuses_.emplace_back(ledger.find(id));
        if (!status || status->revision != revision)
          throw DecodeError(fmt::format("it needs revision {} of {}, which the ledger does not have", revision, id));
        for_each_shared(*status, [this](const auto& object) { this->add(object); });
      }
    });
    for (const SpecPtr& spec : stored.specs) add(spec);
    for (const GrantPtr& grant : stored.grants) add(grant);
    for (const AuthorPtr& author : stored.authors) add(author);
  }

  void add_new(const ChainPtr& status) { statuses_.push_back(status); }

  void look_up(std::size_t number, ChainPtr& status) const { status = item_of(statuses_, number); }

  template <Numbered T>
  void look_up(std::size_t number, std::shared_ptr<const T>& object) const {
    object = *item_of(std::get<List<T>>(objects_), number);
  }

 private:
  template <class T>
  using List = std::vector<const std::shared_ptr<const T>*>;

  template <class T>
  static const T& item_of(const std::vector<T>& items, std::size_t number) {
    if (number >= items.size()) throw DecodeError("it names something that it does not hold");
    return items[number];
  }

  template <class T>
  void add(const std::shared_ptr<const T>& object) {
    std::get<List<T>>(objects_).push_back(&object);
  }

  std::vector<ChainPtr> statuses_;
  std::tuple<List<Spec>, List<Grant>, List<Author>> objects_;
};

void number_known_statuses(std::span<const Effects> all, Numbering& numbering) {
  const auto first = std::ranges::find_if(all, [](const Effects& effects) { return !effects.statuses.empty(); });
  const Revision first_new = first != all.end() ? first->statuses.front().after->revision : UINT64_MAX;
  const auto add_if_known = [&](const ChainPtr& status) {
    if (status && status->revision < first_new) numbering.add_known(*status);
  };
  for (const Effects& effects : all) {
    for (const StatusChange& change : effects.statuses) add_if_known(change.before);
    std::ranges::for_each(effects.outcome.statuses, add_if_known);
  }
}

}  // namespace

std::string encode_effects(std::span<const Effects> all) {
  Stored stored{.count = static_cast<std::uint32_t>(all.size())};
  Numbering numbering(stored);
  number_known_statuses(all, numbering);
  WireBuffer buffer;
  difference::Writer out(buffer, numbering);
  for (const Effects& effects : all) {
    out.write(kBookkeeping, codec::defaults<Bookkeeping>(), effects.books);
    for (const auto& [before, after] : effects.statuses) {
      if (before) out.write(kBefore, ChainPtr(), before);
      out.write(kAfter, before ? *before : codec::defaults<Chain>(), *after);
      numbering.add_new(*after);
    }
    out.write(kOutcome, codec::defaults<Outcome>(), effects.outcome);
    if (!effects.rare) continue;
    out.write(kRare, std::string(), encode(*effects.rare));
    if (const auto& small = effects.rare->small_tables.value) out.write(kSmallTables, small->before, small->after);
  }
  std::string items;
  buffer.move_to(items);
  stored.items = items;
  return encode(stored);
}

std::vector<Effects> decode_effects(std::string_view bytes, const Ledger& ledger) try {
  const auto stored = decode<Stored>(bytes);
  Directory directory(stored, ledger);
  const difference::Reader in(directory);
  std::vector<Effects> all;
  all.reserve(std::min<std::size_t>(stored.count, bytes.size()));
  const SmallTables* small_tables = nullptr;  // once they differ from the ledger's
  ChainPtr before;
  for (protozero::pbf_reader items(stored.items.data(), stored.items.size()); items.next();) {
    if (items.tag() == kBookkeeping) {
      in.apply(items, all.emplace_back().books);
    } else if (all.empty() || items.tag() > kSmallTables) {
      throw DecodeError("it has an unknown kind of effect");
    } else if (items.tag() == kBefore) {
      in.apply(items, before);
    } else if (items.tag() == kAfter) {
      auto after = before ? std::make_shared<Chain>(*before) : std::make_shared<Chain>();
      in.apply(items, *after);
      all.back().statuses.push_back({std::exchange(before, nullptr), std::move(after)});
      directory.add_new(all.back().statuses.back().after);
    } else if (items.tag() == kOutcome) {
      in.apply(items, all.back().outcome);
    } else if (items.tag() == kRare) {
      std::string encoded;
      in.apply(items, encoded);
      all.back().edit_rare() = decode<RareEffects>(encoded);
    } else {
      const SmallTables old = small_tables != nullptr ? *small_tables : small_tables_of(ledger.tables());
      SmallTables& after = all.back().edit_rare().small_tables.value.emplace(RareEffects::Replacement{old, old}).after;
      in.apply(items, after);
      small_tables = &after;
    }
  }
  return all;
} catch (const protozero::exception& error) {
  throw DecodeError(error.what());
}

}  // namespace hollowmere::ledger
