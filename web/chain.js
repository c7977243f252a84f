// One chain: what is wrong with it, what is proven, and what has been measured.

import { get } from "./api.js";
import { badge, facts, heading, html, link, listed, note, partLink, table } from "./dom.js";
import { drawGraph } from "./graph.js";
import { drawPath, hopLink } from "./timeline.js";
import { clock, count, duration, odds, plural } from "./words.js";

const ROLES = { first: "Grant", standby: "Standby", second_copy: "Second copy" };
const SHOWN_SHARERS = 12;

const nodeLink = (id) => link("node", id);
const partsOf = ({ zones = [], nodes, links }) =>
  listed([...zones.map((name) => link("zone", name, `zone ${name}`)), ...nodes.map(nodeLink), ...links.map((id) => link("link", id))]);
const warning = (...children) => html("p", { class: "bad" }, children);

// A grant that has yet to carry a frame has only the samples of others.
const timingsOf = (grant) => (grant.upcoming ? [] : grant.graph ?? grant.hops).flatMap((hop) =>
  [["run time", hop.run_time], ["jitter", hop.jitter]].filter(([, timing]) => timing).map(([kind, timing]) => ({ hop, kind, timing })));

const breachesOf = (grant) => timingsOf(grant).filter(({ timing }) => timing.broken);

function declaredOf(timing) {
  if ("wcet_us" in timing) return `at most ${duration(timing.wcet_us)}`;
  if (timing.profile === null) return "no jitter";
  return timing.declared_p99_us === null ? timing.profile : `${timing.profile}: p99 ${duration(timing.declared_p99_us)}`;
}

function drawTimings(grant) {
  const row = ({ hop, kind, timing }, index) => [index, [`${kind} of `, hopLink(hop)], count(timing.samples),
    ...[timing.median_us, timing.p99_us, timing.longest_us].map(duration),
    html("span", { class: timing.broken ? "broken" : "" }, declaredOf(timing))];
  const timings = timingsOf(grant);
  return timings.length > 0 && table(["Measured", "Samples", "Median", "p99", "Longest", "Declared"], timings.map(row));
}

const drawBreach = ({ hop, kind, timing: { broken, samples } }) =>
  warning(`The proof does not hold: the ${kind} of `, hopLink(hop),
    ` was above ${duration(broken.above_us)} in ${count(broken.samples)} of ${plural(samples, "sample")}.`);

function drawBatch(hop) {
  const { frames, seats, others } = hop.batch;
  const named = others.slice(0, SHOWN_SHARERS).map((id) => link("chain", id));
  return html("p", { class: "batch" }, hopLink(hop), ` runs in batches of up to ${count(seats)}. `,
    `${plural(frames, "frame")} ${frames === 1 ? "has a seat" : "have seats"} at this time`,
    named.length > 0 && [", shared with ", listed(named)],
    others.length > named.length && ` and ${count(others.length - named.length)} more`, ".");
}

const drawSink = (chain, grant) => (sink) => [
  html("h4", {}, "To ", nodeLink(sink.sink),
    html("small", {}, "on its slowest path, from ", nodeLink(sink.source), `; proven to miss ${sink.miss_bound > 0 ? "at most " : ""}${odds(sink.miss_bound)}`)),
  drawPath(chain, sink, grant.release_us),
];

const drawGrant = (chain, grant, title, state) => [
  html("h3", {}, title, state, html("small", {}, "the latest frame that is still on time")),
  grant.without && note("This one is without ", listed(grant.without.map(nodeLink)), "."),
  grant.hosts && note("Hosts: ", listed(grant.hosts.map(({ device, host }) => [nodeLink(host), " for ", nodeLink(device)])), "."),
  grant.graph ? [drawGraph(grant), grant.sinks.map(drawSink(chain, grant))] : drawPath(chain, grant, grant.release_us),
  (grant.graph ?? grant.hops).filter((hop) => hop.batch).map(drawBatch),
  drawTimings(grant),
];

// A grant stays "active" in the ledger while it carries nothing.
function stateOf(grant) {
  if (grant.cut_off) return html("span", { class: "badge failed" }, "cut off");
  if (grant.phase !== "active" || !(grant.upcoming || (grant.covers && !grant.in_use))) return badge(grant.phase);
  return html("span", { class: "badge idle" }, grant.upcoming ? "ready" : "ready, not in use");
}

function provenOf(chain) {
  const present = chain.grants.filter((grant) => !grant.upcoming && !grant.cut_off && grant.phase !== "draining");
  const carriers = [...present, ...(chain.fallbacks ?? []).filter((fallback) => fallback.in_use)];
  if (carriers.length === 0) return "–";
  const isDegraded = chain.problems.some(({ kind }) => kind === "on_degraded_links");
  if (isDegraded || breachesOf(carriers[0]).length > 0) return html("span", { class: "broken" }, "the proof does not hold");
  if (carriers[0].unmeasured) return "unmeasured";
  return odds(Math.max(...(carriers[0].sinks ?? [carriers[0]]).map((sink) => sink.miss_bound)));
}

function missesOf({ cycles, on_time: onTime, missed }) {
  const causes = Object.entries(missed).filter(([, some]) => some > 0)
    .map(([cause, some]) => `${count(some)} ${cause.replace("_", " ")}`);
  return `${count(cycles - onTime)} in ${plural(cycles, "cycle")}` + (causes.length > 0 ? ` (${causes.join(", ")})` : "");
}

function measuredOf({ id, measured }) {
  if (measured === null) return "no frames counted";
  const hasMissed = (measured.sinks ?? [measured]).some((one) => one.on_time < one.cycles);
  return [measured.sinks?.map((one) => html("div", {}, nodeLink(one.sink), `: ${missesOf(one)}`)) ?? missesOf(measured),
    hasMissed && html("div", {}, link("misses", id, "When and why"))];
}

const ageOf = (ages) => html("div", { class: ages.is_too_old ? "broken" : "" }, nodeLink(ages.sink),
  `: ${duration(ages.median_us)}, at most ${duration(ages.longest_us)}`,
  ages.too_old > 0 && `; ${count(ages.too_old)} of ${count(ages.samples)} older than the deadline`);

// A selector takes these signs as part of a label only after a backslash, and keeps a backslash before any other.
const STRAY = /[\\"'`;|&*?~^<>$[\]{}\u00a0\u00ab\u00b4\u00bb\ufeff\u2000-\u206f\u2200-\u22ff\u3000-\u3002\uff00-\uff65]/gu;
const escaped = (text) => text.replace(STRAY, "\\$&");
const drawLabel = ([name, value]) => link("search", `${escaped(name)}=${escaped(value)}`, `${name}=${value}`);

const nextOf = ({ change, at, ready, hindrance }) => [
  `${{ add: "starts", move: "moves", retire: "retires" }[change]} at ${clock(at)}, ${ready ? "ready" : "not ready"}`,
  hindrance && [", hindered by ", partLink(hindrance)],
];

const appliedOf = ({ at, by, message }) => [`${clock(at)} by `, html("bdi", {}, by), message && [": ", html("bdi", {}, message)]];

// The controller judges, as for the header. The badge and the message tell the first two.
function drawProblem(chain, { kind, message }) {
  if (kind === "revoked" || kind === "displaced") return null;
  if (kind === "without_protection") return warning("It lacks the protection that it asked for.");
  if (kind === "without_standby") return warning("It lacks the standby that it asked for.");
  if (kind === "without_some_ends") return warning("It runs without ", listed(chain.without.map(nodeLink)), ".");
  const end = { without_source: "source", without_sink: "sink" }[kind];
  if (!end) return warning("It needs attention, as a chain ", link("problem", kind, message), ".");
  const nodes = chain[`${end}s`];
  return warning(`No program is attached as its ${end} on ${nodes.length > 1 ? "one or more of " : ""}`, listed(nodes.map(nodeLink)), ".");
}

const distinct = (elements) => [...new Map(elements.map((element) => [element.textContent, element])).values()];
const isRunning = ({ state }) => state === "running";
const hasSecondPath = ({ grants, fallbacks = [] }) => fallbacks.length > 0 || grants.some(({ role }) => role !== "first");

export const chainView = {
  load: (id) => get(`chains/${encodeURIComponent(id)}/explain`),
  draw: (chain) => [
    heading("Chain", chain.id, badge(chain.state)),
    chain.message && warning(chain.message),
    chain.waits_for && note(`It waits for ${chain.waits_for}.`),
    chain.host_loss && note(chain.host_loss.message),
    chain.failed_change && warning("Its last change was taken back: ", chain.failed_change.message),
    chain.problems.map((problem) => drawProblem(chain, problem)),
    distinct(chain.grants.flatMap(breachesOf).map(drawBreach)),
    facts([
      ["From and to", [listed(chain.sources.map(nodeLink)), " → ", listed(chain.sinks.map(nodeLink))]],
      chain.programs.length > 0 && ["Programs", listed(chain.programs.map((name) => html("bdi", {}, name)))],
      ["Deadline", duration(chain.deadline_us)],
      chain.trigger && ["Triggers", `${duration(chain.trigger.min_gap_us)} apart, in bursts of ${chain.trigger.burst}`],
      [chain.trigger ? "Standing period" : "Period", duration(chain.period_us)],
      ["Misses, proven at most", provenOf(chain)],
      ["Misses, measured", measuredOf(chain)],
      chain.ages && ["Age since the exposure", chain.ages.map(ageOf)],
      chain.labels && ["Labels", listed(Object.entries(chain.labels).map(drawLabel))],
      chain.change_id && ["In change", String(chain.change_id)],
      chain.next && ["Next", nextOf(chain.next)],
      chain.applied && ["Applied", appliedOf(chain.applied)],
      ...(chain.exposed && isRunning(chain)
        ? [["Exposed to", partsOf(chain.exposed)], hasSecondPath(chain) && ["Longest gap otherwise", duration(chain.gap_us)]] : []),
    ].filter(Boolean)),
    chain.grants.map((grant) => drawGrant(chain, grant,
      [ROLES[grant.role], grant.upcoming && " for the next change", grant.other_spec && " of the other spec"], stateOf(grant))),
    chain.fallbacks?.map((fallback) => drawGrant(chain, fallback, html("span", {}, "Fallback for ", partsOf(fallback.covers)), stateOf(fallback))),
    chain.grants.length === 0 && note("It holds no grant."),
  ],
};
