#include "frames/manifest.h"

#include <vector>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

// Times that count back from a later one take fewer bytes.
struct SentPart {
  Micros instance_before_us = 0;  // the message's
  Micros taken_before_us = 0;     // its instance
  Fate fate = Fate::on_time;
  bool is_beyond_rate = false;
  std::string tag;
  PACKED_FIELDS;
};

}  // namespace

void Manifest::add(Part part) {
  ++count;
  parts.push_back(std::move(part));
}

// The newest part comes first.
std::string Manifest::encode(Micros instance_us) {
  std::string bytes;
  Encoder encoder(bytes);
  encoder.put(began_us);
  encoder.put(count);
  encoder.put(recipe);
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    const std::size_t size = bytes.size();
    encoder.put(SentPart{instance_us - part->instance_us, part->instance_us - part->taken_us, part->fate,
                         part->is_beyond_rate, part->tag});
    if (bytes.size() <= kMostManifestBytes) continue;
    bytes.resize(size);
    parts.erase(parts.begin(), part.base());
    break;
  }
  return bytes;
}

const Part* Manifest::frame_of(Micros instance_us) const {
  const bool has_one = !parts.empty() && parts.back().instance_us == instance_us && parts.back().fate == Fate::on_time;
  return has_one ? &parts.back() : nullptr;
}

std::optional<Manifest> manifest_of(const Message& message) try {
  if (message.manifest.empty()) return std::nullopt;
  Decoder decoder(message.manifest);
  Manifest manifest{.began_us = decoder.get<Micros>(), .count = decoder.get<std::uint64_t>()};
  manifest.recipe = decoder.get<std::uint16_t>();
  while (!decoder.done()) {
    auto sent = decoder.get<SentPart>();
    if (!is_instant(sent.instance_before_us) || !is_instant(sent.taken_before_us) || sent.fate > Fate::on_time ||
        sent.tag.size() > kMaxTagBytes || manifest.parts.size() == manifest.count)
      return std::nullopt;
    const Micros instance_us = message.label.taken_us - sent.instance_before_us;
    manifest.parts.push_front(
        {instance_us, instance_us - sent.taken_before_us, sent.fate, sent.is_beyond_rate, std::move(sent.tag)});
  }
  return manifest;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace hollowmere::carrier
