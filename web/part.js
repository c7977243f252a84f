// One node or link: its slots, and the chains that use it.

import { get } from "./api.js";
import { chartWidth, heading, html, key, link, listed, meter, note, some, svg, table } from "./dom.js";
import { healthBadges } from "./status.js";
import { count, duration, percent, plural, ticks } from "./words.js";

const HEIGHT = 90;
const MARGIN = 44;
const MOST_BARS = 400;

function drawSlots({ slots, reserve_slots: reserve, capacity }, slotUs, unit) {
  const full = chartWidth();
  // Where slots share a bar it shows the fullest, since that is the one that refuses a chain.
  const perBar = Math.ceil(slots.length / MOST_BARS);
  const x = (slot) => MARGIN + ((full - 2 * MARGIN) * slot) / slots.length;
  const bars = [];
  for (let slot = 0; slot < slots.length; slot += perBar) {
    const used = Math.max(...slots.slice(slot, slot + perBar));
    const height = (HEIGHT * used) / (capacity || 1);
    const width = 0.86 * (x(slot + perBar) - x(slot));
    bars.push(svg("rect", { class: used === capacity ? "load5" : "load3", x: x(slot), y: HEIGHT - height, width, height },
      svg("title", {}, `Slot ${slot}, at ${duration(slot * slotUs)}: ${count(used)} of ${plural(capacity, unit)}`)));
    const kept = (HEIGHT * reserve[slots.indexOf(used, slot)]) / (capacity || 1);
    if (kept > 0) bars.push(svg("rect", { class: "reserve", x: x(slot), y: HEIGHT - height, width, height: kept }));
  }
  return svg("svg", { class: "chart", width: full, viewBox: `0 -6 ${full} ${HEIGHT + 26}`, role: "img", "aria-label": "Booked slots" },
    svg("rect", { class: "load0", x: MARGIN, width: full - 2 * MARGIN, height: HEIGHT }),
    bars,
    svg("text", { class: "end faint", x: MARGIN - 6, y: 6 }, "100%"),
    svg("text", { class: "end faint", x: MARGIN - 6, y: HEIGHT }, "0"),
    ticks(slots.length * slotUs, full / 90).map((us) =>
      svg("text", { class: "middle faint", x: x(us / slotUs), y: HEIGHT + 16 }, us === 0 ? "0" : duration(us))));
}

function drawResource(resource, slotUs) {
  const unit = "link" in resource ? "byte" : "lane";
  const name = "link" in resource ? [link("node", resource.from), "→", link("node", resource.to)] : "Lanes";
  const summary = `${plural(resource.capacity, unit)} in each slot of ${duration(slotUs)}; ` +
    `${percent(resource.mean)} booked, ${percent(resource.peak)} in the fullest slot`;
  return [
    html("h3", {}, name, html("small", {}, summary)),
    drawSlots(resource, slotUs, unit),
    resource.reserve_slots.some((amount) => amount > 0) &&
      key([["load3", "granted"], ["reserve", `reserve for fallbacks, ${percent(resource.reserve)}`]]),
  ];
}

const drawMemory = ({ bytes, buffer_bytes: shared, port_buffer_bytes: each, ports }) => [
  html("h3", {}, "Memory", html("small", {},
    `${count(bytes)} of its ${plural(shared, "byte")} can be in use at once, and ${count(each)} in one port`)),
  ports.length > 0 && table(["Port to", "Link", "Bytes", "", "Held most by"], ports.map((port) => [
    port.link, link("node", port.to), link("link", port.link), count(port.bytes), meter(port.bytes / each),
    [listed(port.largest.map((id) => link("chain", id))),
      port.chains > port.largest.length && ` and ${count(port.chains - port.largest.length)} more`]])),
];

const AILMENTS = { hangs: "not answering", fails: "failing" };
const KINDS = { edge: "Edge node", switch: "Switch", device: "Device", link: "Link" };

const draw = (part) => [
  heading(KINDS[part.kind], part.id, healthBadges(part), part.zone ? link("zone", part.zone, `zone ${part.zone}`) : null),
  part.description && html("p", { class: "description" }, part.description),
  part.passive && note("It is passive: it runs no agent, and forwards packets as they come."),
  part.hosts && note("It runs no agent. Its programs run on one of its hosts: ", listed(part.hosts.map((id) => link("node", id))), "."),
  part.resources.map((resource) => drawResource(resource, part.slot_us)),
  part.memory && drawMemory(part.memory),
  part.resources.length === 0 && note("It has no slots of its own: its links do."),
  part.programs?.length > 0 && table(["Attached program", "As", "Processes"], part.programs.map(({ role, name, processes, ailment }) =>
    [`${role} ${name}`, html("bdi", {}, name), role, AILMENTS[ailment] ?? (processes > 0 ? count(processes) : "gone")])),
  html("h3", {}, `${plural(part.chains.length, "chain")} on it`),
  html("div", { class: "chips" }, some("chains", part.chains, 120, (id) => link("chain", id))),
  part.mode === "draining" && part.chains.length > 0 && note(link("problem", "on_draining_parts", "Why chains have not left")),
];

// A browser takes these two out of a path.
const isDots = (id) => id === "." || id === "..";

const viewOf = (path) => ({
  load: async (id) => ({ ...(await get(`${path}/${isDots(id) ? `-?id=${id}` : encodeURIComponent(id)}`)), revision: null }),
  draw,
});

export const nodeView = viewOf("nodes");
export const linkView = viewOf("links");
