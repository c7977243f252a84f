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

const endsOf = (spec, end) => spec[end] ?? spec[`${end}s`].map(({ node }) => node).join(", ");

const drawChains = ({ total, chains }, whyOf = () => null) => total > 0 && [
  table(["Chain", "State", "Details"], chains.map(({ id, state, spec, message }) => [id, link("chain", id), badge(state),
    html("span", { class: "note" }, whyOf(id) ?? message ?? `${endsOf(spec, "source")} → ${endsOf(spec, "sink")} in ${duration(spec.deadline_us)}`)])),
  more("chains", total - chains.length),
];

const drawList = (title, found, whyOf) =>
  [heading(title, found.value.replaceAll("_", " ")), note(`${plural(found.total, "chain")}.`), drawChains(found, whyOf)];

export const stateView = {
  load: async (value) => ({ value, ...(await loadChains({ state: value })) }),
  draw: (found) => drawList("Chains in the state", found),
};

export const problemView = {
  async load(value) {
    const [found, { stuck }] = await Promise.all([loadChains({ problem: value }), value === "on_draining_parts" && get("maintenance")]);
    return { value, ...found, stuck };
  },
  draw(found) {
    const reasons = new Map(found.stuck?.map(({ id, message }) => [id, `It is stuck: ${message}`]));
    return drawList("Chains that are", found, (id) => reasons.get(id));
  },
};

export const partsView = {
  load: async () => worstFirst((await get("cluster")).parts),
  draw: (parts) => [heading("Out of service", plural(parts.length, "part")), some("parts", parts, SHOWN, drawPartRow)],
};

const section = (noun, total, body, how = "") =>
  total > 0 && html("div", { "data-key": noun + how }, html("h3", {}, plural(total, noun) + how), body);
const chips = (noun, items, draw) => section(noun, items.length, html("div", { class: "chips" }, some(noun, items, SHOWN, draw)));

// Any text may be a selector, and a name may have a selector's signs in it. So both are tried.
async function searchLabels(text) {
  try {
    return await loadChains({ labels: text });
  } catch (error) {
    if (error.status !== 400) throw error;
    return { total: 0, fault: error.message.replace(/^labels: /, "") };
  }
}

export const searchView = {
  async load(text) {
    const [labelled, found, { parts }, { zones }, { refusals }] = await Promise.all([searchLabels(text), loadChains({ contains: text }),
      get(`parts?${new URLSearchParams({ contains: text })}`), get("zones"), get(`activity?limit=${SEARCHED_REFUSALS}`)]);
    const matches = (name) => name.toLowerCase().includes(text.toLowerCase());
    return {
      text,
      labelled,
      found,
      parts,
      zones: zones.map(({ name }) => name).filter(matches),
      refusals: dateRefusals(refusals).filter(({ id }) => matches(id)),
    };
  },
  draw: ({ text, labelled, found, parts, zones, refusals }) => [
    heading("Search for", text),
    labelled.total + found.total + parts.length + zones.length + refusals.length === 0 && [
      note("No chain, node, link, zone or refusal. To find chains by a label's value, type key=value."),
      labelled.fault && html("p", { class: "bad" }, `As a selector: ${labelled.fault}.`),
    ],
    chips("zone", zones, (name) => link("zone", name)),
    chips("node", parts.filter((part) => "node" in part), partLink),
    chips("link", parts.filter((part) => "link" in part), partLink),
    section("chain", labelled.total, drawChains(labelled), " by label"),
    section("chain", found.total, drawChains(found), labelled.total > 0 ? " by name" : ""),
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
