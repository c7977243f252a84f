// One path of a grant: where its deadline goes, and the chances that each hop has.

import { address, chartWidth, html, key, link, listed, shorten, svg, table } from "./dom.js";
import { count, duration, plural, ticks } from "./words.js";

const ROW = 22;
const CHANCES_WIDTH = 80;

// A hop is a link, a segment across passive switches, or a stage on a node.
const isStage = (hop) => "node" in hop;
const linksOf = (hop) => (hop.queues ?? [hop]).map((one) => one.link);
const serviceOf = (hop) => (isStage(hop) ? "compute" : "send");
const nameOf = (hop) => (isStage(hop) ? `${hop.name ?? hop.program ?? "compute"} on ${hop.node}` : `${hop.from} → ${hop.to}`);
const partOf = (hop) => (isStage(hop) ? ["node", hop.node] : ["link", linksOf(hop)[0]]);
export const hopLink = (hop) => link(...partOf(hop), nameOf(hop));

// Each row's stretches, one after another from the release: [kind, from, length].
function stretchesOf(path) {
  let now = 0;
  const take = (kind, us) => [kind, (now += us) - us, us];
  const source = [take("wait", path.wait_us), take("jitter", path.source_jitter_us)];
  const hops = path.hops.map((hop) =>
    [take("wait", hop.wait_us), take(serviceOf(hop), hop.service_us + hop.delay_us), take("jitter", hop.jitter_us)]);
  return [source, ...hops, [take("slack", path.slack_us)]];
}

function drawTimeline(chain, path, releaseUs) {
  const width = chartWidth();
  const [left, right] = [Math.min(260, 0.33 * width), width - CHANCES_WIDTH];
  const x = (us) => left + ((right - left) * Math.min(us, path.deadline_us)) / path.deadline_us;
  const bar = (kind, from, us, title = `${kind}: ${duration(us)}`) => {
    const height = { wait: 2, jitter: 6, slack: 6 }[kind] ?? 14;
    const shape = { class: kind, x: x(from), y: (ROW - height) / 2, width: Math.max(2.5, x(from + us) - x(from)), height };
    return us > 0 && svg("rect", shape, svg("title", {}, title));
  };
  const label = (text, kind, id) => svg("a", { href: address(kind, id) },
    svg("text", { y: 15 }, shorten(text, left)), svg("title", {}, `${kind} ${id}: ${text}`));
  const end = (word, node) => label(`${word} ${node}`, "node", node);
  const drawHop = (hop) => [
    label(nameOf(hop), ...partOf(hop)),
    hop.runs.map(([first, slots, amount]) => bar("chance", first * chain.slot_us - releaseUs, slots * chain.slot_us,
      `Reserved: ${plural(amount, isStage(hop) ? "lane" : "byte")} in each of ${plural(slots, "slot")}`)),
    svg("text", { class: "end faint", x: width, y: 15 }, plural(hop.chances, "chance")),
  ];
  const rows = stretchesOf(path);
  const labels = [
    end("release at", path.hops[0]?.from ?? chain.source),
    ...path.hops.map(drawHop),
    end("arrive at", path.hops.at(-1)?.to ?? chain.sink),
  ];
  const bottom = ROW * rows.length;
  return svg("svg", { class: "chart", width, viewBox: `0 -16 ${width} ${bottom + 36}`, "aria-label": "The chain's timeline" },
    ticks(path.deadline_us, Math.max(2, (right - left) / 70)).map((us) => [
      svg("line", { class: "grid", x1: x(us), x2: x(us), y2: bottom }),
      svg("text", { class: "middle faint", x: x(us), y: bottom + 15 }, us === 0 ? "0" : duration(us)),
    ]),
    rows.map((stretches, row) => svg("g", { transform: `translate(0 ${ROW * row})` },
      labels[row], stretches.map((stretch) => bar(...stretch)))),
    svg("line", { class: "limit", x1: right, x2: right, y2: bottom }),
    svg("text", { class: "middle", x: right, y: -5 }, "deadline"));
}

function drawTimes(path) {
  const row = (hop, index) =>
    [index, [hopLink(hop), hop.queues && [" over ", listed(linksOf(hop).map((id) => link("link", id)))]],
      ...[hop.wait_us, hop.service_us, hop.delay_us, hop.jitter_us].map(duration), count(hop.chances)];
  return html("details", {}, html("summary", {}, "Each hop's times"),
    table(["Hop", "Wait", "Send or compute", "Delay", "Jitter", "Chances"], path.hops.map(row)));
}

export function drawPath(chain, path, releaseUs) {
  const all = stretchesOf(path).flat();
  const total = (wanted) => duration(all.reduce((sum, [kind, , us]) => sum + (kind === wanted ? us : 0), 0));
  return [
    drawTimeline(chain, path, releaseUs),
    key([
      ...["send", "compute", "jitter", "wait", "slack"].map((kind) => [kind, `${kind} ${total(kind)}`]),
      ["chance", "other reserved chances"],
    ]),
    drawTimes(path),
  ];
}
