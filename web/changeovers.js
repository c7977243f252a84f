// The changeovers that are set for a time, and what became of those that were.

import { get } from "./api.js";
import { byId, html, link, listed, note, show } from "./dom.js";
import { clock, count } from "./words.js";

const KINDS = ["add", "move", "retire"];
const SHOWN_CHAINS = 6;
const KEPT_MS = 600_000;
// The controller itself calls a switch on time within this.
const ON_TIME_MS = 3000;

// A trial may fail long after the switch, so the page asks again when the ledger has changed.
const ASK_EVERY_MS = 3000;
const MOST_ENTRIES = 20_000;

const known = new Map(); // by their times

// Only the history can tell: this page may not have been looking.
async function findEnd(changeover) {
  const [chain] = KINDS.flatMap((kind) => changeover[kind]);
  const { entries } = await get(`history?${new URLSearchParams({ chain, since: changeover.seen })}`);
  const later = entries.filter(({ revision }) => revision > changeover.revision);
  const cancelled = later.find(({ kind, due }) => kind === "cancelled" && due === changeover.at);
  if (cancelled) return `Cancelled by ${cancelled.by} at ${clock(cancelled.at)}${cancelled.message ? `: ${cancelled.message}` : "."}`;
  const made = later.find(({ kind }) => ["added", "changed", "retired"].includes(kind));
  if (made && Date.parse(made.at) >= Date.parse(changeover.at) - ON_TIME_MS) return `Switched at ${clock(made.at)}${await findSetbacks(changeover, made)}.`;
  return "It is no longer set. The command history tells why.";
}

// What became of its new specs, each until somebody changed its chain again.
async function findSetbacks(changeover, made) {
  const { entries, omitted } = await get(`history?${new URLSearchParams({ since: made.at, limit: MOST_ENTRIES })}`);
  if (omitted > 0) return ". The command history tells whether all of it held";
  const standing = new Set([...changeover.add, ...changeover.move]);
  const setbacks = [];
  for (const { kind, chain, at, state, error } of entries) {
    const isRequest = ["added", "changed", "retired"].includes(kind);
    if (isRequest && at === made.at && !error) standing.add(chain);
    else if (!standing.has(chain)) continue;
    else if (isRequest && error && standing.delete(chain)) setbacks.push(`${chain} was taken back`);
    else if (state === "revoked" && Date.parse(at) < Date.parse(made.at) + ON_TIME_MS) setbacks.push(`${chain} was revoked`);
    else if (isRequest) standing.delete(chain);
  }
  const more = setbacks.length > SHOWN_CHAINS ? `, and ${count(setbacks.length - SHOWN_CHAINS)} more did not hold` : "";
  return setbacks.length > 0 ? `, but ${setbacks.slice(0, SHOWN_CHAINS).join(", ")}${more}` : "";
}

function drawChains(changeover, kind) {
  const named = changeover[kind].slice(0, SHOWN_CHAINS);
  const total = changeover[`${kind}_count`];
  return [listed(named.map((id) => link("chain", id))), total > named.length && ` and ${count(total - named.length)} more`];
}

function drawProspect(changeover) {
  if (changeover.end) return html("p", { class: "end" }, changeover.end);
  return [
    changeover.off_time && html("p", { class: "bad" }, "It would miss its time of day. Cancel it and apply it again."),
    changeover.not_ready_count > 0 ? note(`${count(changeover.not_ready_count)} not ready: `, drawChains(changeover, "not_ready"))
      : !changeover.off_time && note("All are ready."),
  ];
}

const drawChangeover = (changeover) => html("div", { class: "changeover", "data-key": changeover.at },
  html("div", { class: "row" }, html("b", {}, clock(changeover.at)),
    html("span", { class: "note" }, "set by ", html("bdi", {}, changeover.by), changeover.message && [": ", html("bdi", {}, changeover.message)])),
  KINDS.filter((kind) => changeover[`${kind}_count`] > 0)
    .map((kind) => html("p", {}, `${count(changeover[`${kind}_count`])} to ${kind}: `, drawChains(changeover, kind))),
  drawProspect(changeover));

export function showChangeovers({ changeovers, revision, epoch, now }) {
  // A restore may have undone them.
  for (const [at, one] of known) if (one.epoch !== epoch) known.delete(at);
  const seen = new Date(Math.min(Date.parse(now), ...changeovers.map(({ at }) => Date.parse(at))) - 60_000).toISOString();
  for (const changeover of changeovers) known.set(changeover.at, { ...changeover, revision, epoch, seen });
  for (const [at, one] of known) {
    if (one.revision < revision && !one.endedMs) Object.assign(one, { endedMs: performance.now(), end: "It is no longer set." });
    if (one.endedMs && one.asked?.revision !== revision && !(performance.now() < one.asked?.againMs)) {
      one.asked = { revision, againMs: Infinity };
      findEnd(one).then((end) => (one.end = end), () => (one.asked.revision = null))
        .finally(() => (one.asked.againMs = performance.now() + ASK_EVERY_MS));
    }
    if (performance.now() - one.endedMs > KEPT_MS) known.delete(at);
  }
  const all = [...known.values()].map((one) => ({ ...one, revision: null, seen: null, asked: null })).sort((a, b) => a.at.localeCompare(b.at));
  byId("changeovers").hidden = all.length === 0;
  show(byId("changeovers"), all, () => [html("h2", {}, "Timed changeovers"), all.map(drawChangeover)]);
}
