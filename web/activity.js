// Failovers, refusals and recent decisions.

import { get } from "./api.js";
import { badge, byId, heading, html, limitOf, link, listed, more, note, partLink, show, table } from "./dom.js";
import { ago, clock, count, duration, plural } from "./words.js";

// How many refusals, and chains of the last failover, the overview has.
export const PREVIEWED = 4;
const SHOWN_FAILOVERS = 3;
const SHOWN_DECISIONS = 14;
const SHOWN_ROWS = 100;
const OUTCOMES = { displaced: "being re-placed", admitted: "changed", running: "running again", reduced: "without some ends", revoked: "revoked", retired: "retired" };

const since = (us, plantUs) => (plantUs === null ? "" : ago(plantUs - us));
const dated = ({ age_us: age, ...rest }) => ({ ...rest, when: `${clock(rest.at)}, ${ago(age)}` });
const nodesOf = (ids) => (ids.length > 0 ? listed([...new Set(ids)].map((id) => link("node", id))) : "–");

const gapText = (us, measured) => `${measured ? "" : "≈ "}${duration(us)}`;

function gapOf({ state, gap_us: gap, measured, switched, sink, sinks, out_us: out, still_out: stillOut }) {
  if (out !== undefined) return stillOut ? `${gapText(out)} so far` : gapText(out);
  if (sinks && gap > 0) return measured ? [gapText(gap, true), " at ", link("node", sink)] : `${gapText(gap)} or more`;
  if (gap !== null) return gap === 0 && measured ? "none" : gapText(gap, measured);
  if (state !== "running") return "–";
  return switched ? "not measured" : "kept its path";
}

function wentTo({ state, went_to: nodes, carried_by: carrier, via, error, without, still_out: stillOut }, inFull) {
  if (without) return [html("span", { class: "badge reduced" }, "without"), " ", nodesOf(without)];
  if (state !== "running") {
    return [badge(state), error && (inFull ? note(`${error.reason}: ${error.message}`) : [" ", html("small", { title: error.message }, error.reason)]),
      stillOut === false && html("small", {}, " Since admitted again, or retired.")];
  }
  return [nodesOf(nodes), carrier && [" ", html("small", {}, !via ? `on its ${carrier}` : inFull ? [`by way of its ${carrier} on `, nodesOf(via)] : `via ${carrier}`)]];
}

const drawOutages = (outages) => table(["Chain", "Was on", "Went to", "Gap"],
  outages.map((one) => [one.id, link("chain", one.id), nodesOf(one.was_on), wentTo(one, true), gapOf(one)]));

const previewOutages = (outages) =>
  table(["Chain", "Went to", "Gap"], outages.map((one) => [one.id, link("chain", one.id), wentTo(one), gapOf(one)]));

const drawCulprit = (part) => (part.program ? html("span", {}, html("bdi", {}, part.program), " on ", partLink(part)) : partLink(part));

function drawCause({ parts, part_count: partCount }, most) {
  const named = parts.slice(0, most);
  return [named.map(drawCulprit), partCount > named.length && `and ${plural(partCount - named.length, "more part")}`];
}

const drawOutcomes = (failover) => Object.entries(OUTCOMES)
  .filter(([state]) => failover[state] > 0)
  .map(([state, words]) => html("span", { class: `badge ${state}` }, `${count(failover[state])} ${words}`));

const drawFailover = (failover, withChains) => html("div", { class: "failover", "data-key": failover.began_us },
  html("div", { class: "row" }, html("span", { class: "chips" }, drawCause(failover, 2)), html("time", {}, failover.when)),
  html("div", { class: "chips" }, drawOutcomes(failover)),
  withChains && previewOutages(failover.longest),
  note(link("failover", String(failover.began_us), `Table of ${plural(failover.chains, "chain")}`),
    failover.longest_gap_us > 0 && ` · longest gap${failover.revoked + failover.reduced > 0 ? " of the others" : ""} ${gapText(failover.longest_gap_us, failover.measured)}`));

export const failoverView = {
  async load(began) {
    const query = new URLSearchParams({ failover: began, limit: limitOf("outages", SHOWN_ROWS) });
    const { failovers } = await get(`activity?${query}`);
    return { failover: failovers?.map(dated)[0] };
  },
  draw: ({ failover }) => [
    heading("Failover", failover ? failover.when : "unknown"),
    failover ? [
      html("div", { class: "chips" }, drawCause(failover, Infinity), drawOutcomes(failover)),
      note("A gap is the cycles that the sink missed, or the worst sink of a graph. One with ≈ has not been measured, and is estimated from the ledger. " +
        "A revoked chain's lasts until it is applied again or retired. That of a graph without some ends is how long it has lacked them."),
      drawOutages(failover.longest),
      more("outages", failover.chains - failover.longest.length),
    ] : note("It is not among the last ones. The command history tells of older failovers."),
  ],
};

export const dateRefusals = (refusals = []) => refusals.map(dated);

export const drawRefusal = ({ id, by, reason, message, when }) => html("div", { class: "refusal" },
  html("div", { class: "row" }, html("bdi", {}, id || "a whole request"), html("span", { class: "badge refused" }, reason),
    html("time", {}, when)),
  note(message, " · asked by ", html("bdi", {}, by)));

export const refusalsView = {
  async load() {
    const { refusals, refusal_count: total } = await get(`activity?limit=${limitOf("refusals", SHOWN_ROWS)}`);
    return { refusals: dateRefusals(refusals), total };
  },
  draw: ({ refusals, total = 0 }) => [
    heading("Refusals", count(total)),
    note("Those of chains that were admitted afterwards are left out. The command history has them all."),
    refusals.map(drawRefusal),
    more("refusals", total - refusals.length),
  ],
};

const drawEvent = ({ id, state, revision, when, message, changed }) =>
  html("div", { class: "row", title: message ?? changed?.message ?? "", "data-key": revision },
    html("span", { class: "revision" }, revision), link("chain", id), badge(state),
    html("time", {}, changed && [html("bdi", {}, changed.by), ", "], when));

// A touch leaves an element hovered, and a click leaves it focused. Neither means that somebody is still reading.
const isBeingRead = (list) =>
  list.matches(":has(:focus-visible)") || (matchMedia("(hover: hover)").matches && list.matches(":hover"));

export function showActivity({ failovers, events, refusals, refusal_count: refused, revision, plant_us: plantUs }) {
  if (!events) return;
  const shown = failovers.slice(0, limitOf("failovers", SHOWN_FAILOVERS)).map(dated);
  show(byId("failovers"), [shown, failovers.length], () => [
    shown.length > 0 ? shown.map((one, index) => drawFailover(one, index === 0)) : note("No chain has lost its path of late."),
    more("failovers", failovers.length - shown.length),
  ]);

  byId("refusals").hidden = refused === 0;
  show(byId("refusals"), [dateRefusals(refusals), refused], ([last]) => [
    html("h2", {}, "Refusals", html("small", {}, "at every controller")),
    last.map(drawRefusal),
    refused > last.length && note(link("refusals", "all", `All ${count(refused)}`)),
  ]);

  const list = byId("decisions");
  const held = isBeingRead(list) && list.hasChildNodes();
  byId("held").hidden = !held;
  if (held) return;
  const recent = events.slice(0, SHOWN_DECISIONS).map((event) => ({ ...event, when: since(event.at_us, plantUs) }));
  const none = revision > 0 ? "None since this controller started. The command history has the earlier ones." : "None yet.";
  show(list, [recent, none], () => (recent.length > 0 ? recent.map(drawEvent) : note(none)));
}
