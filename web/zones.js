// The plant by zone, and one zone's parts.

import { get } from "./api.js";
import { address, byId, heading, html, key, meter, note, partLink, show, some, svg } from "./dom.js";
import { healthBadges } from "./status.js";
import { count, percent, plural } from "./words.js";

const COLUMNS = 14;
const MANY_ZONES = 48;
const SHOWN_PARTS = 100;

const shadeOf = (share) => `load${Math.min(5, Math.ceil(share / 20))}`;

// One path for each colour, so that ten thousand nodes stay a few hundred elements.
function drawEdges({ edge_percent: shares, edge_trouble: trouble }) {
  const columns = Math.max(COLUMNS, Math.ceil(Math.sqrt(shares.length)));
  const paths = new Map();
  shares.forEach((share, index) => {
    const colour = trouble[index] ?? shadeOf(share);
    const square = `M${10 * (index % columns)} ${10 * Math.floor(index / columns)}h8.5v8.5h-8.5z`;
    paths.set(colour, (paths.get(colour) ?? "") + square);
  });
  const viewBox = `0 0 ${10 * columns - 1.5} ${10 * Math.ceil(shares.length / columns)}`;
  return svg("svg", { viewBox, "aria-hidden": true }, [...paths].map(([colour, d]) => svg("path", { class: colour, d })));
}

const gauge = (name, share) => html("div", { class: "gauge" }, html("span", {}, name), meter(share), percent(share));

const fullnessOf = (zone) => Math.max(zone.lanes, zone.fullest_link);

// The worst that its parts are in. Only a silent one is down: the others still carry their chains.
function troubleOf({ conditions, cordoned }) {
  const { failed = 0, down = 0, ...others } = conditions;
  const worst = failed + down > 0 ? ["down", failed + down] : Object.entries(others).at(-1);
  return worst ? `${count(worst[1])} ${worst[0]}` : cordoned > 0 && `${count(cordoned)} closed`;
}

function drawZone(zone) {
  const level = zone.at_fault > 0 ? "alarm" : zone.cordoned > 0 ? "caution" : "";
  const trouble = troubleOf(zone);
  const hasEdges = zone.edge_percent.length > 0;
  return html("a", { class: `zone ${level} ${zone.fullest ? "fullest" : ""}`, href: address("zone", zone.name) },
    html("h3", {}, html("bdi", {}, zone.name || "no zone"), html("small", {}, trouble || (zone.chains > 0 && `source of ${plural(zone.chains, "chain")}`))),
    zone.fullest && html("span", { class: "badge admitted" }, zone.lanes >= zone.fullest_link ? "fullest lanes" : "fullest link"),
    hasEdges ? drawEdges(zone) : note("No edge nodes"),
    hasEdges && gauge("lanes", zone.lanes),
    zone.reserve > 0 && gauge("reserve", zone.reserve),
    gauge("top link", zone.fullest_link));
}

export function showZones({ zones }) {
  show(byId("legend"), null, () => key([
    ["load0", "idle"], ["load1", "to 20%"], ["load2", "40%"], ["load3", "60%"], ["load4", "80%"], ["load5", "100% booked"],
    ["cordoned", "cordoned"], ["suspect", "in doubt"], ["failed", "failed"],
  ]));
  const grid = byId("zones");
  grid.classList.toggle("many", zones.length > MANY_ZONES);
  while (grid.children.length > zones.length) grid.lastChild.remove();
  const most = Math.max(...zones.map(fullnessOf));
  const fullest = zones.length > 1 && most > 0 && zones.find((zone) => fullnessOf(zone) === most);
  zones.forEach((zone, index) =>
    show(grid.children[index] ?? grid.appendChild(html("div")), { ...zone, fullest: zone === fullest }, drawZone));
}

const inService = (part) => part.condition === "healthy" && part.mode === "open";

function drawParts(title, parts) {
  const ordered = parts.toSorted((a, b) => inService(a) - inService(b) || b.mean - a.mean);
  const drawPart = (part) => html("div", { "data-key": part.link ?? part.node }, html("div", { class: "row" },
    partLink(part),
    part.kind === "link" && html("span", { class: "note" }, `${part.a} – ${part.b}`),
    !inService(part) && healthBadges(part),
    ["edge", "link"].includes(part.kind) && gauge("", part.mean)),
  part.description && html("p", { class: "note description" }, part.description));
  return html("div", {}, html("h3", {}, title, html("small", {}, count(parts.length))),
    html("div", { class: "scroll" }, some(title, ordered, SHOWN_PARTS, drawPart)));
}

export const zoneView = {
  load: async (name) => ({ name, parts: (await get(`parts?${new URLSearchParams({ zone: name })}`)).parts }),
  draw: ({ name, parts }) => [
    heading("Zone", name || "no zone"),
    html("div", { class: "thirds" },
      drawParts("Edge nodes", parts.filter(({ kind }) => kind === "edge")),
      drawParts("Links", parts.filter(({ kind }) => kind === "link")),
      drawParts("Switches and devices", parts.filter(({ kind }) => kind === "switch" || kind === "device"))),
  ],
};
