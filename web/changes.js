// The open changes, and what became of the last ones.

import { badge, byId, html, link, listed, note, show } from "./dom.js";
import { clock, count } from "./words.js";

const KINDS = ["add", "move", "retire"];
const SHOWN_CHAINS = 6;
// Most changes are over sooner, and would only flicker.
const SHOWN_AFTER_MS = 1000;

function drawChains(lists, name) {
  const named = lists[name].slice(0, SHOWN_CHAINS);
  const total = lists[`${name}_count`];
  return [listed(named.map((id) => link("chain", id))), total > named.length && ` and ${count(total - named.length)} more`];
}

// A changeover's lists are of all the changes that are set for its time.
function drawScope(change) {
  const { changeover } = change;
  if (changeover?.parts.length !== 1) return html("p", {}, drawChains(change, "chains"));
  return KINDS.filter((kind) => changeover[`${kind}_count`] > 0)
    .map((kind) => html("p", {}, `${count(changeover[`${kind}_count`])} to ${kind}: `, drawChains(changeover, kind)));
}

const drawProspect = (changeover) => [
  changeover.off_time && html("p", { class: "bad" }, "It would miss its time of day. Cancel it and apply it again."),
  changeover.not_ready_count > 0 ? note(`${count(changeover.not_ready_count)} not ready: `, drawChains(changeover, "not_ready"))
    : !changeover.off_time && note("All are ready."),
];

const hasFailed = ({ reason }) => reason !== undefined && !["cancelled", "superseded"].includes(reason);

function drawOutcome(change) {
  const { state, since, message } = change;
  const end = { committed: `Committed at ${clock(since)}`, aborted: `Aborted at ${clock(since)}` }[state];
  return (end || message) && html("p", { class: hasFailed(change) ? "bad" : "" }, `${[end, message].filter(Boolean).join(": ")}.`);
}

const drawHand = ({ state, decided }) => decided && note(state === "committed" ? "Committed by hand, by " : "Cancelled by ",
  html("bdi", {}, decided.by), decided.message && [": ", html("bdi", {}, decided.message)]);

const drawChange = (change) => html("div", { class: "change", "data-key": change.id },
  html("div", { class: "row" }, html("b", {}, `Change ${change.id}`), badge(change.state),
    html("span", { class: "note" }, change.at ? `for ${clock(change.at)}, set by ` : "by ", html("bdi", {}, change.made.by),
      change.made.message && [": ", html("bdi", {}, change.made.message)])),
  drawScope(change),
  change.changeover && drawProspect(change.changeover),
  drawOutcome(change),
  drawHand(change),
  change.waiting ? note(`${change.waiting}.`) : change.unconfirmed.length > 0 &&
    html("p", { class: "bad" }, "Not confirmed by ", listed(change.unconfirmed.map((id) => link("node", id))), "."));

export function showChanges({ changes, changes_count: total, ended_changes: ended, changeovers, now }) {
  const open = changes.filter(({ at, made }) => at || Date.parse(now) - Date.parse(made.at) > SHOWN_AFTER_MS)
    .map((change) => ({ ...change, changeover: changeovers.find(({ parts }) => parts.some(({ id }) => id === change.id)) }));
  const unlisted = open.length === changes.length ? total - changes.length : 0;
  byId("changes").hidden = open.length + ended.length === 0;
  show(byId("changes"), [open, unlisted, ended], () => [
    html("h2", {}, "Changes"),
    open.map(drawChange),
    unlisted > 0 && note(`${count(unlisted)} more are open. The command changes lists them all.`),
    ended.map(drawChange),
  ]);
}
