// One chain: where its deadline goes, and the chances that each hop has.

import { get } from "./api.js";
import { address, badge, facts, heading, html, key, link, note, partLink, svg, table } from "./dom.js";
import { clock, count, duration, odds, plural, ticks } from "./words.js";

const WIDTH = 900;
const LEFT = 235;
const RIGHT = 815;
const ROW = 22;
const LABEL_LETTERS = 36;

const shorten = (text) => (text.length > LABEL_LETTERS ? `${text.slice(0, LABEL_LETTERS - 1)}…` : text);
const serviceOf = (hop) => ("link" in hop ? "send" : "compute");

// Each row's stretches, one after another from the release: [kind, from, length].
function stretchesOf(grant) {
  let now = 0;
  const take = (kind, us) => [kind, (now += us) - us, us];
  const source = [take("wait", grant.wait_us), take("jitter", grant.source_jitter_us)];
  const hops = grant.hops.map((hop) =>
    [take("wait", hop.wait_us), take(serviceOf(hop), hop.service_us + hop.delay_us), take("jitter", hop.jitter_us)]);
  return [source, ...hops, [take("slack", grant.slack_us)]];
}

function drawHop(hop, bar, grant, slotUs) {
  const [kind, id, name] = "link" in hop
    ? ["link", hop.link, `${hop.from} → ${hop.to}`] : ["node", hop.node, `compute on ${hop.node}`];
  return [
    svg("a", { href: address(kind, id) }, svg("text", { y: 15 }, shorten(name)), svg("title", {}, `${kind} ${id}: ${name}`)),
    hop.runs.map(([first, slots, amount]) => bar("chance", first * slotUs - grant.release_us, slots * slotUs,
      `Reserved: ${plural(amount, kind === "link" ? "byte" : "lane")} in each of ${plural(slots, "slot")}`)),
    svg("text", { class: "end faint", x: WIDTH, y: 15 }, plural(hop.chances, "chance")),
  ];
}

function drawTimeline(chain, grant) {
  const x = (us) => LEFT + ((RIGHT - LEFT) * Math.min(us, grant.deadline_us)) / grant.deadline_us;
  const bar = (kind, from, us, title = `${kind}: ${duration(us)}`) => {
    const height = { wait: 2, jitter: 6, slack: 6 }[kind] ?? 14;
    const shape = { class: kind, x: x(from), y: (ROW - height) / 2, width: Math.max(2.5, x(from + us) - x(from)), height };
    return us > 0 && svg("rect", shape, svg("title", {}, title));
  };
  const end = (word, node) =>
    svg("a", { href: address("node", node) }, svg("text", { y: 15 }, shorten(`${word} ${node}`)));
  const rows = stretchesOf(grant);
  const labels = [
    end("release at", grant.hops[0]?.from ?? chain.source),
    ...grant.hops.map((hop) => drawHop(hop, bar, grant, chain.slot_us)),
    end("arrive at", grant.hops.at(-1)?.to ?? chain.sink),
  ];
  const bottom = ROW * rows.length;
  return svg("svg", { class: "chart", viewBox: `0 -16 ${WIDTH} ${bottom + 36}`, "aria-label": "The chain's timeline" },
    ticks(grant.deadline_us, 8).map((us) => [
      svg("line", { class: "grid", x1: x(us), x2: x(us), y2: bottom }),
      svg("text", { class: "middle faint", x: x(us), y: bottom + 15 }, us === 0 ? "0" : duration(us)),
    ]),
    rows.map((stretches, row) => svg("g", { transform: `translate(0 ${ROW * row})` },
      labels[row], stretches.map((stretch) => bar(...stretch)))),
    svg("line", { class: "limit", x1: RIGHT, x2: RIGHT, y2: bottom }),
    svg("text", { class: "middle", x: RIGHT, y: -5 }, "deadline"));
}

function drawTimes(grant) {
  const row = (hop, index) => [index,
    "link" in hop ? link("link", hop.link, `${hop.from} → ${hop.to}`) : link("node", hop.node, `compute on ${hop.node}`),
    ...[hop.wait_us, hop.service_us, hop.delay_us, hop.jitter_us].map(duration), count(hop.chances)];
  return html("details", {}, html("summary", {}, "Each hop's times"),
    table(["Hop", "Wait", "Send or compute", "Delay", "Jitter", "Chances"], grant.hops.map(row)));
}

const ROLES = { first: "Grant", standby: "Standby", second_copy: "Second copy" };

const partsOf = ({ nodes, links }) => [...nodes.map((id) => link("node", id)), ...links.map((id) => link("link", id))]
  .map((part, index) => [index > 0 && ", ", part]);

function drawGrant(chain, grant, title) {
  const all = stretchesOf(grant).flat();
  const total = (wanted) => duration(all.reduce((sum, [kind, , us]) => sum + (kind === wanted ? us : 0), 0));
  return [
    html("h3", {}, title, badge(grant.phase),
      html("small", {}, "the latest frame that is still on time")),
    drawTimeline(chain, grant),
    key([
      ...["send", "compute", "jitter", "wait", "slack"].map((kind) => [kind, `${kind} ${total(kind)}`]),
      ["chance", "other reserved chances"],
    ]),
    drawTimes(grant),
  ];
}

function measuredOf({ measured }) {
  if (measured === null) return "no frames counted";
  const causes = Object.entries(measured.missed).filter(([, cycles]) => cycles > 0)
    .map(([cause, cycles]) => `${count(cycles)} ${cause.replace("_", " ")}`);
  return `${count(measured.cycles - measured.on_time)} in ${plural(measured.cycles, "cycle")}` +
    (causes.length > 0 ? ` (${causes.join(", ")})` : "");
}

const drawLabel = ([name, value], index) => [index > 0 && ", ", link("search", `${name}=${value}`)];

const nextOf = ({ change, at, ready, hindrance }) => [
  `${{ add: "starts", move: "moves", retire: "retires" }[change]} at ${clock(at)}, ${ready ? "ready" : "not ready"}`,
  hindrance && [", hindered by ", partLink(hindrance)],
];

const appliedOf = ({ at, by, message }) => [`${clock(at)} by `, html("bdi", {}, by), message && [": ", html("bdi", {}, message)]];

export const chainView = {
  load: (id) => get(`chains/${encodeURIComponent(id)}/explain`),
  draw: (chain) => [
    heading("Chain", chain.id, badge(chain.state)),
    chain.message && html("p", { class: "bad" }, chain.message),
    chain.protection_missing && html("p", { class: "bad" }, "It lacks the protection that it asked for."),
    facts([
      ["From and to", [link("node", chain.source), " → ", link("node", chain.sink)]],
      ["Deadline", duration(chain.deadline_us)],
      ["Period", duration(chain.period_us)],
      ["Misses, proven at most", chain.grants.length > 0 ? odds(chain.grants[0].miss_bound) : "–"],
      ["Misses, measured", measuredOf(chain)],
      ...(chain.labels ? [["Labels", Object.entries(chain.labels).map(drawLabel)]] : []),
      ...(chain.next ? [["Next", nextOf(chain.next)]] : []),
      ...(chain.applied ? [["Applied", appliedOf(chain.applied)]] : []),
      ...(chain.exposed ? [["Exposed to", partsOf(chain.exposed)], ["Longest gap otherwise", duration(chain.gap_us)]] : []),
    ]),
    chain.grants.map((grant) => drawGrant(chain, grant, [ROLES[grant.role], grant.upcoming && " for the next change"])),
    chain.fallbacks?.map((fallback) => drawGrant(chain, fallback, ["Fallback for ", partsOf(fallback.covers)])),
    chain.grants.length === 0 && note("It holds no grant."),
  ],
};
