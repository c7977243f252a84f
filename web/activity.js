// Failovers, refusals and recent decisions.

import { get } from "./api.js";
import { badge, byId, heading, html, limitOf, link, more, note, partLink, show, table } from "./dom.js";
import { ago, count, duration, plural } from "./words.js";

// How many refusals, and chains of the last failover, the side column has.
export const PREVIEWED = 4;
const SHOWN_FAILOVERS = 3;
const SHOWN_DECISIONS = 14;
const SHOWN_ROWS = 100;
const OUTCOMES = { displaced: "being re-placed", running: "running again", revoked: "revoked", retired: "retired" };

const since = (us, plantUs) => (plantUs === null ? "" : ago(plantUs - us));
const nodesOf = (ids) => (ids.length > 0 ? [...new Set(ids)].map((id, index) => [index > 0 && ", ", link("node", id)]) : "–");

function gapOf({ state, gap_us: gap, measured }) {
  if (gap !== null) return `${measured ? "" : "≈ "}${duration(gap)}`;
  return state === "running" ? "kept its path" : "–";
}

const wentTo = (outage) => (outage.state === "running" ? nodesOf(outage.went_to) : badge(outage.state));

const drawOutages = (outages) => table(["Chain", "Was on", "Went to", "Gap"],
  outages.map((one) => [one.id, link("chain", one.id), nodesOf(one.was_on), wentTo(one), gapOf(one)]));

const previewOutages = (outages) =>
  table(["Chain", "Went to", "Gap"], outages.map((one) => [one.id, link("chain", one.id), wentTo(one), gapOf(one)]));

function drawCause({ parts, part_count: partCount }, most) {
  const named = parts.slice(0, most);
  return [named.map(partLink), partCount > named.length && `and ${plural(partCount - named.length, "more part")}`];
}

const drawOutcomes = (failover) => Object.entries(OUTCOMES)
  .filter(([state]) => failover[state] > 0)
  .map(([state, words]) => html("span", { class: `badge ${state}` }, `${count(failover[state])} ${words}`));

const drawFailover = (failover, withChains) => html("div", { class: "failover", "data-key": failover.began_us },
  html("div", { class: "row" }, drawCause(failover, 2), html("time", {}, failover.when)),
  html("div", { class: "chips" }, drawOutcomes(failover)),
  withChains && previewOutages(failover.longest),
  note(link("failover", String(failover.began_us), `Table of ${plural(failover.chains, "chain")}`),
    failover.longest_gap_us !== null && ` · longest gap ${duration(failover.longest_gap_us)}`));

export const failoverView = {
  async load(began) {
    const query = new URLSearchParams({ failover: began, limit: limitOf("outages", SHOWN_ROWS) });
    const { failovers, plant_us: plantUs } = await get(`activity?${query}`);
    return { failover: failovers?.[0], when: since(Number(began), plantUs) };
  },
  draw: ({ failover, when }) => [
    heading("Failover", failover ? when : "unknown"),
    failover ? [
      html("div", { class: "chips" }, drawCause(failover, Infinity), drawOutcomes(failover)),
      note("A gap is the cycles that the sink missed. One with ≈ has not been measured, and is estimated from the ledger."),
      drawOutages(failover.longest),
      more("outages", failover.chains - failover.longest.length),
    ] : note("This controller no longer knows of it."),
  ],
};

export const dateRefusals = (refusals = []) => refusals.map(({ age_us: age, ...refusal }) => ({ ...refusal, when: ago(age) }));

export const drawRefusal = ({ id, reason, message, when }) => html("div", { class: "refusal" },
  html("div", { class: "row" }, html("bdi", {}, id || "a changeover"), html("span", { class: "badge refused" }, reason),
    html("time", {}, when)),
  note(message));

export const refusalsView = {
  async load() {
    const { refusals, refusal_count: total, self } = await get(`activity?limit=${limitOf("refusals", SHOWN_ROWS)}`);
    return { refusals: dateRefusals(refusals), total, self };
  },
  draw: ({ refusals, total = 0, self }) => [
    heading("Refusals", `by controller ${self}`),
    note("Each controller knows only of the requests that it took. The others' pages have the rest."),
    refusals.map(drawRefusal),
    more("refusals", total - refusals.length),
  ],
};

const drawEvent = ({ id, state, revision, when, message }) => html("div", { class: "row", title: message ?? "", "data-key": revision },
  html("span", { class: "revision" }, revision), link("chain", id), badge(state), html("time", {}, when));

// A touch leaves an element hovered, and a click leaves it focused. Neither means that somebody is still reading.
const isBeingRead = (list) =>
  list.matches(":has(:focus-visible)") || (matchMedia("(hover: hover)").matches && list.matches(":hover"));

export function showActivity({ failovers, events, refusals, refusal_count: refused, plant_us: plantUs }) {
  if (!events) return;
  const dated = failovers.slice(0, limitOf("failovers", SHOWN_FAILOVERS))
    .map((one) => ({ ...one, when: since(one.began_us, plantUs) }));
  show(byId("failovers"), [dated, failovers.length], () => [
    dated.length > 0 ? dated.map((one, index) => drawFailover(one, index === 0)) : note("No chain has lost its path of late."),
    more("failovers", failovers.length - dated.length),
  ]);

  byId("refusals").hidden = refused === 0;
  show(byId("refusals"), [dateRefusals(refusals), refused], ([last]) => [
    html("h2", {}, "Refusals", html("small", {}, "of requests to this controller")),
    last.map(drawRefusal),
    refused > last.length && note(link("refusals", "all", `All ${count(refused)}`)),
  ]);

  const list = byId("decisions");
  const held = isBeingRead(list) && list.hasChildNodes();
  byId("held").hidden = !held;
  if (held) return;
  const recent = events.slice(0, SHOWN_DECISIONS).map((event) => ({ ...event, when: since(event.at_us, plantUs) }));
  show(list, recent, () => (recent.length > 0 ? recent.map(drawEvent) : note("None yet.")));
}
