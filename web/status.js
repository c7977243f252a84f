// The header, the row of figures, and what needs attention.

import { showChanges } from "./changes.js";
import { address, badge, byId, html, link, note, partLink, show } from "./dom.js";
import { count, plural } from "./words.js";

const RATE_WINDOW_MS = 5000;
const SHOWN_PARTS = 5;
const samples = [];

function revisionsPerSecond({ revision, epoch }) {
  const now = performance.now();
  if (samples[0]?.epoch !== epoch) samples.length = 0;
  samples.push({ now, revision, epoch });
  while (now - samples[0].now > RATE_WINDOW_MS) samples.shift();
  return samples.length < 2 ? 0 : Math.round((1000 * (revision - samples[0].revision)) / (now - samples[0].now));
}

const levelOf = ({ urgent }) => (urgent ? "bad" : "warn");

// The controller judges, and puts the worst first.
function verdictOn({ attention: [worst, ...others] }) {
  if (!worst) return ["good", "All is well"];
  return [levelOf(worst), worst.message + (others.length > 0 ? `, and ${plural(others.length, "more problem")}` : "")];
}

// Parts with these problems are still in service, so that list lacks them.
const IN_SERVICE = ["broken_profile", "second_agent", "overloaded", "overbooked"];

function drawProblem(problem) {
  const { subject, kind, message, names } = problem;
  const parts = IN_SERVICE.includes(kind) ? address(subject, names[0]) : address("parts", "all");
  const href = { chain: address("problem", kind), node: parts, link: parts }[subject];
  return html("li", { class: levelOf(problem), "data-key": `${subject} ${kind}` }, href ? html("a", { href }, message) : message);
}

function showVerdict([level, text]) {
  show(byId("verdict"), [level, text], () => html("span", { class: `verdict ${level}` }, text));
}

function drawController({ index, health, leads, here }) {
  const words = [health !== "healthy" ? health.replace("_", " ") : leads ? "leader" : "follower", here && "this one"].filter(Boolean);
  return html("span", { class: `controller ${health}`, title: `Controller ${index}` }, `${index} ${words.join(", ")}`);
}

// Nothing that the controller last said is known to hold still.
export function showSilence(ageMs, refusal) {
  const age = ageMs === null ? "" : `: what you see is ${count(Math.round(ageMs / 1000))} s old`;
  showVerdict(["bad", `${refusal ? `This controller says “${refusal}”` : "This controller does not answer"}${age}`]);
  show(byId("controllers"), null, () => null);
}

const drawFigure = ([name, value, level, href]) =>
  html(href ? "a" : "div", { class: `card figure ${value > 0 ? (level ?? "") : ""}`, ...(href && { href }) },
    html("b", { class: value >= 1e7 ? "long" : "" },
      count(value).split(/(?<=,)/).map((group) => [group, html("wbr")])), name);

export function showStatus(cluster) {
  showVerdict(verdictOn(cluster));
  const controllers = cluster.controllers.map(({ index, health }) =>
    ({ index, health, leads: index === cluster.leader, here: index === cluster.self }));
  show(byId("controllers"), controllers, (all) => all.map(drawController));
  byId("problems").hidden = cluster.attention.length === 0;
  show(byId("problems"), cluster.attention, (all) => [html("h2", {}, "Needs attention"), html("ul", {}, all.map(drawProblem))]);
  if (cluster.plant === null) return;
  showChanges(cluster);
  const { name, description = "", nodes, links } = cluster.plant;
  show(byId("plant-name"), [name, plural(nodes, "node"), plural(links, "link")].filter(Boolean).join(" · "), (text) => text);
  show(byId("plant-description"), description, (text) => text);
  const rate = revisionsPerSecond(cluster);
  const figures = [
    [`${cluster.chains.running === 1 ? "chain" : "chains"} running`, cluster.chains.running, "", "#state=running"],
    ["protected", cluster.protected_chains],
    ["yet to run", cluster.chains.admitted, "", "#state=admitted"],
    ["displaced", cluster.chains.displaced, "bad", "#state=displaced"],
    ["revoked", cluster.chains.revoked, "bad", "#state=revoked"],
    [`${rate === 1 ? "revision" : "revisions"} a second`, rate],
    ["ledger revision", cluster.revision],
  ];
  show(byId("figures"), figures, () => figures.map(drawFigure));
}

export const healthBadges = ({ condition, mode }) =>
  [(condition !== "healthy" || mode === "open") && badge(condition), mode !== "open" && badge(mode)];

// A failed node explains the links around it.
export const worstFirst = (parts) => parts.toSorted((a, b) => b.at_fault - a.at_fault || ("link" in a) - ("link" in b));

export const drawPartRow = (part) =>
  html("div", { class: "row", "data-key": part.link ?? part.node }, partLink(part), healthBadges(part));

export function showOutOfService(parts) {
  byId("out-of-service").hidden = parts.length === 0;
  show(byId("out-of-service"), [worstFirst(parts).slice(0, SHOWN_PARTS), parts.length], ([first]) => [
    html("h2", {}, "Out of service", html("small", {}, plural(parts.length, "part"))),
    first.map(drawPartRow),
    parts.length > SHOWN_PARTS && note(link("parts", "all", `All ${count(parts.length)}`)),
  ]);
}
