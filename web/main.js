// Signs in, follows the URL's fragment, and keeps each panel up to date.

import { PREVIEWED, failoverView, refusalsView, showActivity } from "./activity.js";
import { Refused, forgetToken, get, hasToken, keepToken } from "./api.js";
import { chainView } from "./chain.js";
import { byId, chartWidth, heading, html, lengthen, note, show, swapLimits } from "./dom.js";
import { find, partsView, problemView, searchView, stateView } from "./lists.js";
import { missesView } from "./misses.js";
import { linkView, nodeView } from "./part.js";
import { showOutOfService, showSilence, showStatus } from "./status.js";
import { showZones, zoneView } from "./zones.js";

const VIEWS = {
  chain: chainView, node: nodeView, link: linkView, zone: zoneView, state: stateView, problem: problemView,
  parts: partsView, search: searchView, failover: failoverView, refusals: refusalsView, misses: missesView,
};
const PATIENCE_MS = 1200;
const main = document.querySelector("main");

let answeredAt = null;
let awaitedSince = null; // when the first question since the last answer was sent
let refusal = null; // if that was answered, but not with what was asked for

// Loading the page again is the one sure way to keep nothing that another token was shown.
function startOver(fault = "") {
  if (answeredAt !== null) {
    sessionStorage.setItem("fault", fault);
    document.body.hidden = true;
    return location.reload();
  }
  awaitedSince = null;
  show(byId("verdict"), null, () => null);
  byId("sign-in").hidden = hasToken();
  byId("sign-in-fault").textContent = fault;
  if (!hasToken()) byId("sign-in").elements.token.focus();
}

function checkForSilence() {
  if (!hasToken() || awaitedSince === null || performance.now() - awaitedSince < PATIENCE_MS) return;
  main.classList.add("stale");
  showSilence(answeredAt === null ? null : performance.now() - answeredAt, refusal);
}

async function refreshActivity() {
  awaitedSince ??= performance.now();
  const activity = await get(`activity?limit=${PREVIEWED}`).catch((error) => {
    refusal = error instanceof Refused ? error.message : null;
    throw error;
  });
  [answeredAt, awaitedSince, refusal] = [performance.now(), null, null];
  const isFirst = main.hidden;
  main.hidden = byId("search").hidden = byId("sign-out").hidden = false;
  // Only now does the panel have a width to draw in.
  if (isFirst) attempt(refreshDetail);
  main.classList.toggle("stale", activity.leader === null || activity.quarantined);
  showStatus(activity);
  showActivity(activity);
}

// A panel that cannot be brought up to date says so, since the others may well be.
async function refreshPanel(panel, refresh) {
  const late = setTimeout(() => panel.classList.add("late"), 2 * PATIENCE_MS);
  await refresh().finally(() => clearTimeout(late)).catch((error) => {
    panel.classList.add("late");
    throw error;
  });
  panel.classList.remove("late");
}

const refreshZones = () => refreshPanel(byId("plant"), async () => showZones(await get("zones")));
const refreshParts = () => refreshPanel(byId("out-of-service"), async () => showOutOfService((await get("cluster")).parts));

let lastAsked = 0;
let lastShown = 0;

async function refreshDetail() {
  const { hash } = location;
  const [kind, id] = [...new URLSearchParams(hash.slice(1))].find(([name]) => Object.hasOwn(VIEWS, name)) ?? [];
  const panel = byId("detail");
  const turn = ++lastAsked;
  const present = (data, draw) => {
    if (hash !== location.hash || turn < lastShown) return;
    lastShown = turn;
    panel.dataset.hash = hash;
    show(panel, [hash, chartWidth(), data], () => html("div", { "data-key": hash }, draw(data)));
  };
  panel.hidden = kind === undefined;
  if (panel.hidden) return;
  if (panel.dataset.hash !== hash) present(null, () => [heading(kind, id), note("Asking the controller…")]);
  await refreshPanel(panel, async () => {
    try {
      present(await VIEWS[kind].load(id), VIEWS[kind].draw);
    } catch (error) {
      if (!(error instanceof Refused) || error.status === 401) throw error;
      present(error.message, (message) => [heading(kind, id), html("p", { class: "bad" }, message)]);
    }
  });
}

async function attempt(refresh) {
  if (!hasToken()) return;
  try {
    await refresh();
  } catch (error) {
    if (error.status !== 401) return console.warn(error);
    if (!hasToken()) return;
    forgetToken();
    startOver("The controller did not accept that token.");
  }
}

// A slow answer lengthens the pause, so that a page never keeps a busy controller busier.
async function repeat(refresh, pauseMs) {
  const start = performance.now();
  if (!document.hidden) await attempt(refresh);
  setTimeout(repeat, Math.max(pauseMs, Math.min(4 * (performance.now() - start), 5000)), refresh, pauseMs);
}

// The token leaves the address at once, so that it is not copied with a link or kept in the history.
function takeToken() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("token")) return false;
  keepToken(fragment.get("token").replaceAll(" ", "+"));
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
  return true;
}

function onSubmit(form, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    act(event.target.querySelector("input"));
  });
}

const refreshAll = () => Promise.all([refreshActivity, refreshZones, refreshParts, refreshDetail].map(attempt));

// Where the reader was, and how long the lists were, at each entry of the browser's history.
const places = new Map();

function markEntry() {
  if (history.state === null) history.replaceState(Math.random(), "");
  return history.state;
}

async function follow() {
  if (takeToken()) startOver();
  const left = entry;
  const place = places.get((entry = markEntry()));
  places.set(left, { top: scrollY, limits: swapLimits(place?.limits) });
  const focused = document.activeElement;
  const panel = byId("detail");
  const shown = attempt(refreshDetail);
  if (!place) scrollTo(0, 0);
  await shown;
  // The keyboard goes on in the panel that has opened, unless the reader has moved on meanwhile.
  if (focused === document.activeElement) panel.focus({ preventScroll: true });
  if (place) return scrollTo(0, place.top);
  if (panel.getBoundingClientRect().top > innerHeight / 2) panel.scrollIntoView();
}

onSubmit("sign-in", (input) => {
  keepToken(input.value);
  input.value = "";
  startOver();
  refreshAll();
});
onSubmit("search", async (input) => (location.hash = await find(input.value.trim())));
byId("sign-out").addEventListener("click", () => {
  forgetToken();
  startOver();
});
addEventListener("hashchange", follow);
main.addEventListener("click", ({ target }) => {
  if (!target.matches("button.more")) return;
  lengthen(target.dataset.key);
  refreshAll();
});

history.scrollRestoration = "manual";
takeToken();
let entry = markEntry();
startOver(sessionStorage.getItem("fault") ?? "");
sessionStorage.removeItem("fault");
setInterval(checkForSilence, 200);
repeat(refreshActivity, 300);
repeat(refreshZones, 1000);
repeat(refreshParts, 1000);
repeat(refreshDetail, 2000);
