// Builds elements. A string is always text, never markup.

import { patch } from "./patch.js";
import { count } from "./words.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...present(children));
  return element;
}

// Lets a caller write `condition && child`, and pass lists.
const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const byId = (id) => document.getElementById(id);

let shown = new WeakMap();

// Makes the element show draw(data), unless it does already.
export function show(element, data, draw) {
  const text = JSON.stringify(data);
  if (shown.get(element) === text) return;
  shown.set(element, text);
  patch(element, [...html("div", {}, draw(data)).childNodes]);
}

export const address = (kind, id) => `#${new URLSearchParams({ [kind]: id })}`;
export const link = (kind, id, text = id) => html("a", { href: address(kind, id), title: id }, text);
export const partLink = (part) => ("link" in part ? link("link", part.link) : link("node", part.node));
export const badge = (word) => html("span", { class: `badge ${word}` }, word);
export const note = (...children) => html("p", { class: "note" }, children);

export const listed = (items) => items.map((item, index) => [index > 0 && ", ", item]);

// Charts are drawn at the panel's own width, so that their text keeps its size on a small screen.
export const chartWidth = () => Math.max(320, Math.min(1100, byId("detail").clientWidth - 30));

// For a chart. Names often differ only at their ends, so the middle goes.
export function shorten(text, pixels) {
  const letters = [...text];
  const room = Math.floor(pixels / 7);
  return letters.length <= room ? text : `${letters.slice(0, room / 2).join("")}…${letters.slice(1 - Math.ceil(room / 2)).join("")}`;
}

export const key = (entries) =>
  html("div", { class: "key" }, entries.map(([name, text]) => html("span", {}, html("i", { class: name }), text)));

export const facts = (entries) =>
  html("dl", {}, entries.map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));

export const heading = (kind, id, ...more) =>
  html("h2", {}, html("small", {}, kind), html("bdi", {}, id), more, html("a", { href: "#", class: "close" }, "Close"));

// Each row is a key that tells it from the others, and then its cells.
export const table = (headings, rows) => html("table", {},
  html("thead", {}, html("tr", {}, headings.map((text) => html("th", { scope: "col" }, text)))),
  html("tbody", {}, rows.map(([name, ...cells]) => html("tr", { "data-key": name }, cells.map((cell) => html("td", {}, cell))))));

export function meter(share) {
  const bar = html("i");
  bar.style.width = `${100 * share}%`;
  return html("span", { class: "meter" }, bar);
}

// A long list is cut short, with a button that lengthens it.
const GROWTH = 4;
let growths = new Map();

export const limitOf = (list, first) => first * (growths.get(list) ?? 1);

// Gives the lengths that the lists had until now.
export function swapLimits(others = new Map()) {
  const old = growths;
  growths = others;
  return old;
}

export function lengthen(list) {
  growths.set(list, limitOf(list, GROWTH));
  shown = new WeakMap();
}

export const more = (list, hidden) =>
  hidden > 0 && html("button", { class: "more", "data-key": list }, `Show more (${count(hidden)} left)`);

export const some = (list, items, first, draw) =>
  [items.slice(0, limitOf(list, first)).map(draw), more(list, items.length - limitOf(list, first))];
