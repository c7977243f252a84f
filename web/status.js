// The header and the row of figures.

import { badge, byId, html, partLink, show, some } from "./dom.js";
import { count, plural } from "./words.js";

const RATE_WINDOW_MS = 5000;
const samples = [];

function revisionsPerSecond(revision) {
  const now = performance.now();
  samples.push({ now, revision });
  while (now - samples[0].now > RATE_WINDOW_MS) samples.shift();
  return samples.length < 2 ? 0 : Math.round((1000 * (revision - samples[0].revision)) / (now - samples[0].now));
}

// The worst thing that is so.
function verdictOn(cluster) {
  if (cluster.quarantined) return ["warn", "This controller is catching up"];
  if (cluster.leader === null) return ["bad", "No leader: nothing can be decided"];
  const { displaced, revoked } = cluster.chains;
  if (displaced > 0) return ["bad", `${plural(displaced, "chain")} being re-placed`];
  if (revoked > 0) return ["bad", `${plural(revoked, "chain")} revoked`];
  const short = cluster.shortfalls.find((shortfall) => shortfall.count > 0);
  if (short) return ["warn", `${plural(short.count, "chain")} ${short.kind.replaceAll("_", " ")}: ${short.chains.join(", ")}`];
  if (!cluster.ready) return ["warn", "Some nodes are down; no chain is displaced"];
  if (cluster.controllers.some(({ health }) => health !== "healthy")) return ["warn", "A controller is down"];
  return ["good", "All is well"];
}

export function showVerdict([level, text]) {
  show(byId("verdict"), [level, text], () => html("span", { class: `verdict ${level}` }, text));
}

function drawController({ index, health, leads, here }) {
  const words = [health !== "healthy" ? health : leads ? "leader" : "follower", here && "this one"].filter(Boolean);
  return html("span", { class: `controller ${health}`, title: `Controller ${index}` }, `${index} ${words.join(", ")}`);
}

const drawFigure = ([name, value, level, href]) =>
  html(href ? "a" : "div", { class: `card figure ${value > 0 ? (level ?? "") : ""}`, ...(href && { href }) },
    html("b", {}, count(value)), name);

export function showStatus(cluster) {
  showVerdict(verdictOn(cluster));
  const controllers = cluster.controllers.map(({ index, health }) =>
    ({ index, health, leads: index === cluster.leader, here: index === cluster.self }));
  show(byId("controllers"), controllers, (all) => all.map(drawController));
  if (cluster.plant === null) return;
  const { name, nodes, links } = cluster.plant;
  show(byId("plant-name"), `${name} · ${plural(nodes, "node")} · ${plural(links, "link")}`, (text) => text);
  const figures = [
    ["chains running", cluster.chains.running, "", "#state=running"],
    ["being installed", cluster.chains.admitted, "", "#state=admitted"],
    ["displaced", cluster.chains.displaced, "bad", "#state=displaced"],
    ["revoked", cluster.chains.revoked, "bad", "#state=revoked"],
    ["revisions a second", revisionsPerSecond(cluster.revision)],
    ["ledger revision", cluster.revision],
  ];
  const row = byId("figures");
  figures.forEach((figure, index) => show(row.children[index] ?? row.appendChild(html("div")), figure, drawFigure));
}

export const healthBadges = ({ condition, mode }) =>
  [(condition !== "healthy" || mode === "open") && badge(condition), mode !== "open" && badge(mode)];

export function showAttention(parts) {
  byId("attention").hidden = parts.length === 0;
  // A failed node explains the links around it, so nodes come first.
  const ordered = parts.toSorted((a, b) => ("link" in a) - ("link" in b));
  show(byId("attention"), ordered, () => [
    html("h2", {}, "Out of service", html("small", {}, plural(parts.length, "part"))),
    some(ordered, 5, (part) => html("div", { class: "row" }, partLink(part), healthBadges(part))),
  ]);
}
