// One chain's latest misses: when each was, on which hop, and why.

import { get } from "./api.js";
import { heading, html, limitOf, link, listed, more, note, partLink, table } from "./dom.js";
import { clock, count, duration } from "./words.js";

const FIRST_SHOWN = 50;
const NAMED_AGENTS = 12;

const nodeLink = (id) => link("node", id);
const timeOf = (us) => (us === undefined ? "–" : duration(us));

function placeOf({ hop, part }) {
  if (!hop) return part ? partLink(part) : "–";
  if (hop.node) return nodeLink(hop.node);
  return hop.link ? link("link", hop.link, `${hop.from} → ${hop.to}`) : [nodeLink(hop.from), " ⇒ ", nodeLink(hop.to)];
}

const rowOf = (miss) => [`${miss.sink} ${miss.instance}`,
  html("span", { title: `instance ${miss.instance}` }, `${clock(miss.at)}.${miss.at.slice(-4, -1)}`), count(miss.cycles),
  nodeLink(miss.sink), miss.cause.replace("_", " "), placeOf(miss), timeOf(miss.due_us), timeOf(miss.came_us), miss.message];

const drawUnanswered = (nodes) => html("p", { class: "bad" },
  `No answer from the agent${nodes.length > 1 ? "s" : ""} of `, listed(nodes.slice(0, NAMED_AGENTS).map(nodeLink)),
  nodes.length > NAMED_AGENTS && ` and ${count(nodes.length - NAMED_AGENTS)} more`, ", so misses or their reasons may be lacking.");

export const missesView = {
  load: (id) => get(`chains/${encodeURIComponent(id)}/misses?limit=${limitOf("misses", FIRST_SHOWN)}`),
  draw: ({ id, misses, omitted, unanswered }) => [
    heading("Misses", id),
    unanswered.length > 0 && drawUnanswered(unanswered),
    note(misses.length > 0 ? "Newest first. Due and came count from the frame's release. " : "No miss is remembered. ",
      link("chain", id, "Show the chain")),
    misses.length > 0 && table(["Released", "Cycles", "Sink", "Cause", "Hop", "Due", "Came", "Why"], misses.map(rowOf).reverse()),
    more("misses", omitted),
  ],
};
