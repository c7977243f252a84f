// Signs in, follows the URL's fragment, and keeps each panel up to date.

import { PREVIEWED, failoverView, refusalsView, showActivity } from "./activity.js";
import { Refused, forgetToken, get, hasToken, keepToken } from "./api.js";
import { chainView } from "./chain.js";
import { byId, forgetLimits, heading, html, lengthen, show } from "./dom.js";
import { find, partsView, problemView, searchView, stateView } from "./lists.js";
import { linkView, nodeView } from "./part.js";
import { showOutOfService, showSilence, showStatus } from "./status.js";
import { showZones, zoneView } from "./zones.js";

const VIEWS = {
  chain: chainView, node: nodeView, link: linkView, zone: zoneView, state: stateView, problem: problemView,
  parts: partsView, search: searchView, failover: failoverView, refusals: refusalsView,
};
const PATIENCE_MS = 1200;
const main = document.querySelector("main");

function showSignIn(fault = "") {
  const wanted = !hasToken();
  byId("sign-in").hidden = !wanted;
  byId("sign-in-fault").textContent = fault;
  byId("search").hidden = main.hidden = wanted;
  if (wanted) byId("sign-in").elements.token.focus();
}

let answeredAt = null;
let awaitedSince = null; // when the first question since the last answer was sent

function checkForSilence() {
  if (!hasToken() || awaitedSince === null || performance.now() - awaitedSince < PATIENCE_MS) return;
  main.classList.add("stale");
  showSilence(answeredAt === null ? null : performance.now() - answeredAt);
}

async function refreshActivity() {
  awaitedSince ??= performance.now();
  const activity = await get(`activity?limit=${PREVIEWED}`);
  [answeredAt, awaitedSince] = [performance.now(), null];
  main.classList.toggle("stale", activity.leader === null || activity.quarantined);
  showStatus(activity);
  showActivity(activity);
}

async function refreshPlant() {
  const [zones, cluster] = await Promise.all([get("zones"), get("cluster")]);
  showZones(zones);
  showOutOfService(cluster.parts);
}

async function refreshDetail() {
  const { hash } = location;
  const [kind, id] = [...new URLSearchParams(hash.slice(1))].find(([name]) => Object.hasOwn(VIEWS, name)) ?? [];
  const panel = byId("detail");
  const present = (data, draw) => {
    if (hash !== location.hash) return;
    panel.hidden = false;
    show(panel, [hash, data], () => html("div", { "data-key": hash }, draw(data)));
  };
  if (kind === undefined) {
    panel.hidden = true;
    return;
  }
  try {
    present(await VIEWS[kind].load(id), VIEWS[kind].draw);
  } catch (error) {
    if (!(error instanceof Refused) || error.status === 401) throw error;
    present(error.message, (message) => [heading(kind, id), html("p", { class: "bad" }, message)]);
  }
}

async function attempt(refresh) {
  if (!hasToken()) return;
  try {
    await refresh();
  } catch (error) {
    if (error.status !== 401) return console.warn(error);
    forgetToken();
    awaitedSince = null;
    showSignIn("The controller did not accept that token.");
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
  if (fragment.has("token")) {
    keepToken(fragment.get("token").replaceAll(" ", "+"));
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  }
  showSignIn();
}

function onSubmit(form, act) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    const input = event.target.querySelector("input");
    act(input.value.trim());
    input.value = "";
  });
}

const refreshAll = () => [refreshActivity, refreshPlant, refreshDetail].forEach(attempt);

onSubmit("sign-in", (token) => {
  keepToken(token);
  showSignIn();
  refreshAll();
});
onSubmit("search", async (id) => (location.hash = await find(id)));
addEventListener("hashchange", async () => {
  takeToken();
  forgetLimits();
  const focused = document.activeElement;
  await attempt(refreshDetail);
  // The keyboard goes on in the panel that has opened, unless the reader has moved on meanwhile.
  if (focused === document.activeElement) byId("detail").focus({ preventScroll: true });
  scrollTo(0, 0);
  if (byId("detail").getBoundingClientRect().top > innerHeight / 2) byId("detail").scrollIntoView();
});
main.addEventListener("click", ({ target }) => {
  if (!target.matches("button.more")) return;
  lengthen(target.dataset.key);
  refreshAll();
});

takeToken();
setInterval(checkForSilence, 200);
repeat(refreshActivity, 300);
repeat(refreshPlant, 1000);
repeat(refreshDetail, 2000);
