#pragma once

// A mesh is a largest group of trunks of which any two lie on a common loop, such as a ring. A way around one of its
// parts never leaves it, so model/tree_choice.h has each mesh choose its share of the trees by itself.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/plant.h"

namespace hollowmere {

// Which of some numbered switches are joined by the trunks that were taken so far. The latest can be taken back.
class Pieces {
 public:
  explicit Pieces(std::size_t switches) : parents_(switches, kNone), sizes_(switches, 1) {}

  // False, with no change, if the two are joined already.
  bool join(std::uint32_t one, std::uint32_t other);
  void undo_join();

 private:
  static constexpr std::uint32_t kNone = ~0U;

  std::vector<std::uint32_t> parents_;
  std::vector<std::uint32_t> sizes_;
  std::vector<std::uint32_t> joined_;
};

// Every hop counts, and a slow one counts for more.
std::int64_t length_of(const Link& trunk);

// Ties are broken in this order. It scatters neighbouring ids, so the first trees of a ring are cut far apart, and few
// of the later ones give a node a path that it has not had before.
std::pair<std::uint32_t, std::string_view> rank_of(std::string_view id);

class Mesh {
 public:
  // Whether each of the mesh's trunks is in it.
  using Tree = std::vector<bool>;

  // The links are in the order of their ranks. Each step of a search is taken off `steps_left`, which must outlive
  // this.
  Mesh(const Layout& layout, std::vector<LinkIndex> links, std::int64_t& steps_left);

  [[nodiscard]] const std::vector<LinkIndex>& links() const { return links_; }
  [[nodiscard]] const std::vector<Tree>& trees() const { return trees_; }

  // It must join all the mesh's switches.
  void add(Tree tree);
  // Adds the trees of the shortest paths from the best-connected switches, until there are `most` trees in all. Unless
  // the mesh `is_new`, it adds only those that bring an unused trunk into use.
  void add_hub_trees(std::size_t most, bool is_new);
  // Adds trees until each trunk is in one, and each trunk and switch has one that leads around it. If there are `most`
  // trees before that, or no steps are left, it gives a part for which that is not so.
  std::optional<PartIndex> add_detour_trees(std::size_t most);

 private:
  using Trunks = std::vector<std::uint32_t>;
  struct Trunk {
    std::uint32_t low = 0;  // its switches
    std::uint32_t high = 0;
    std::int64_t length = 0;
    std::size_t uses = 0;  // by trees

    [[nodiscard]] std::uint32_t other_than(std::uint32_t end) const { return end == low ? high : low; }
  };
  struct Switch {
    NodeIndex node;
    Trunks trunks;
    std::int64_t mbps = 0;     // of those together
    bool is_bypassed = false;  // some tree has only one of them
  };
  // Something that the trees still lack, and that any tree with these trunks has.
  struct Need {
    enum Kind : std::uint8_t { use_trunk, avoid_trunk, avoid_switch };
    Kind kind;
    std::uint32_t index;
    Trunks trunks;
  };

  [[nodiscard]] Trunks shortest_paths(std::uint32_t from, std::span<const std::uint32_t> targets,
                                      std::optional<PartIndex> without);
  [[nodiscard]] PartIndex part_of(const Need& need) const;
  [[nodiscard]] bool is_met(const Need& need) const;
  [[nodiscard]] Trunks trunks_for(const Need& need);
  [[nodiscard]] Tree tree_for(std::span<const Need> needs, const Tree& model);

  std::vector<LinkIndex> links_;
  std::vector<Trunk> trunks_;     // beside the links
  std::vector<Switch> switches_;  // in the order of their ranks
  std::vector<Tree> trees_;
  std::int64_t& steps_left_;
};

}  // namespace hollowmere
