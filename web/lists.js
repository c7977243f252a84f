// Chains by their state or their problem, parts that are out of service, and searches.

import { dateRefusals, drawRefusal } from "./activity.js";
import { Refused, get } from "./api.js";
import { address, badge, heading, html, limitOf, link, more, note, partLink, some, table } from "./dom.js";
import { drawPartRow, worstFirst } from "./status.js";
import { duration, plural } from "./words.js";

const SHOWN = 100;
const SEARCHED_REFUSALS = 1000;

async function loadChains(filter) {
  const { total, chains } = await get(`chains?${new URLSearchParams({ ...filter, limit: limitOf("chains", SHOWN) })}`);
  return { total, chains };
}

const drawChains = ({ total, chains }) => total > 0 && [
  table(["Chain", "State", "Details"], chains.map(({ id, state, spec, message }) => [id, link("chain", id), badge(state),
    html("span", { class: "note" }, message ?? `${spec.source} → ${spec.sink} in ${duration(spec.deadline_us)}`)])),
  more("chains", total - chains.length),
];

const viewBy = (filter, title) => ({
  load: async (value) => ({ value, ...(await loadChains({ [filter]: value })) }),
  draw: (found) => [heading(title, found.value.replaceAll("_", " ")), note(`${plural(found.total, "chain")}.`), drawChains(found)],
});

export const stateView = viewBy("state", "Chains in the state");
export const problemView = viewBy("problem", "Chains that are");

export const partsView = {
  load: async () => worstFirst((await get("cluster")).parts),
  draw: (parts) => [heading("Out of service", plural(parts.length, "part")), some("parts", parts, SHOWN, drawPartRow)],
};

const section = (noun, total, body) => total > 0 && html("div", { "data-key": noun }, html("h3", {}, plural(total, noun)), body);
const chips = (noun, items, draw) => section(noun, items.length, html("div", { class: "chips" }, some(noun, items, SHOWN, draw)));

// A name may have "=" in it too.
async function searchChains(text) {
  const labelled = text.includes("=") && (await loadChains({ labels: text }).catch(() => null));
  return labelled?.total > 0 ? labelled : loadChains({ contains: text });
}

export const searchView = {
  async load(text) {
    const [found, { parts }, { zones }, { refusals }] = await Promise.all([searchChains(text),
      get(`parts?${new URLSearchParams({ contains: text })}`), get("zones"), get(`activity?limit=${SEARCHED_REFUSALS}`)]);
    const matches = (name) => name.toLowerCase().includes(text.toLowerCase());
    return {
      text,
      found,
      parts,
      zones: zones.map(({ name }) => name).filter(matches),
      refusals: dateRefusals(refusals).filter(({ id }) => matches(id)),
    };
  },
  draw: ({ text, found, parts, zones, refusals }) => [
    heading("Search for", text),
    found.total + parts.length + zones.length + refusals.length === 0 && note("No chain, node, link, zone or refusal."),
    chips("zone", zones, (name) => link("zone", name)),
    chips("node", parts.filter((part) => "node" in part), partLink),
    chips("link", parts.filter((part) => "link" in part), partLink),
    section("chain", found.total, drawChains(found)),
    section("refusal", refusals.length, some("refusals", refusals, SHOWN, drawRefusal)),
  ],
};

// Where a search leads: to whatever has exactly that id, or else to all whose names contain it.
export async function find(id) {
  // A browser takes these two out of a path.
  for (const kind of [".", ".."].includes(id) ? [] : ["chain", "node", "link"]) {
    try {
      await get(`${kind}s/${encodeURIComponent(id)}`);
      return address(kind, id);
    } catch (error) {
      if (!(error instanceof Refused) || error.status !== 404) break;
    }
  }
  return address("search", id);
}
