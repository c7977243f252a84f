// A graph's grant as boxes and lines: its sources, where each stage runs, and its sinks.

import { address, chartWidth, key, shorten, svg } from "./dom.js";
import { duration } from "./words.js";

const BOX_HEIGHT = 38;
const ROW = 50;
const LEAST_COLUMN = 150;
const MOST_COLUMN = 260;
const GAP = 46;

// Links only carry a message, so they are passed over, back to the stage or source that made it.
function makerOf(hops, index) {
  const hop = hops[index];
  if ("node" in hop) return `stage ${index}`;
  return hop.after.length === 0 ? `source ${hop.source}` : makerOf(hops, hop.after[0]);
}

// By their keys, each after its inputs.
function boxesOf({ graph: hops, sinks }) {
  const boxes = new Map();
  const add = (name, box, inputs = []) =>
    boxes.set(name, { ...box, inputs, column: Math.max(-1, ...inputs.map((input) => boxes.get(input).column)) + 1 });
  hops.forEach((hop, index) => {
    const role = "state_after_us" in hop ? "keeps the state" : "source";
    if (hop.after.length === 0) add(`source ${hop.source}`, { node: hop.source, title: hop.source, text: role });
    if (!("node" in hop)) return;
    const title = (hop.name ?? `stage ${hop.stage}`) + (hop.min_inputs ? `, from any ${hop.min_inputs}` : "");
    add(`stage ${index}`, { node: hop.node, title, text: `on ${hop.node}` }, hop.after.map((before) => makerOf(hops, before)));
  });
  const last = Math.max(0, ...[...boxes.values()].map(({ column }) => column)) + 1;
  sinks.forEach(({ sink, hops: path, deadline_us: deadline, slack_us: slack }, index) => {
    const inputs = path.slice(-1).map(({ hop }) => makerOf(hops, hop));
    const text = `${duration(deadline - slack)} of ${duration(deadline)}`;
    boxes.set(`sink ${index}`, { node: sink, title: sink, text, inputs, column: last });
  });
  return boxes;
}

const slowestLines = ({ sinks }) => new Set(sinks.flatMap(({ source, hops }, index) => {
  const stops = [`source ${source}`, ...hops.filter((hop) => "node" in hop).map(({ hop }) => `stage ${hop}`), `sink ${index}`];
  return stops.slice(1).map((stop, at) => `${stops[at]} > ${stop}`);
}));

// A line that passes a column gets a row of its own there, so that it never runs behind a box.
function layOut(boxes) {
  const used = [];
  const takeRow = (column) => (used[column] = (used[column] ?? 0) + 1) - 1;
  const lanes = new Map();
  for (const box of boxes.values()) box.row = takeRow(box.column);
  const lines = [...boxes].flatMap(([name, box]) => box.inputs.map((input) => {
    const from = boxes.get(input);
    const passes = Array.from({ length: box.column - from.column - 1 }, (_, step) => {
      const column = from.column + 1 + step;
      const lane = `${column} ${input}`;
      if (!lanes.has(lane)) lanes.set(lane, { column, row: takeRow(column) });
      return lanes.get(lane);
    });
    return { name: `${input} > ${name}`, stops: [from, ...passes, box] };
  }));
  return { lines, used };
}

export function drawGraph(grant) {
  const boxes = boxesOf(grant);
  const { lines, used } = layOut(boxes);
  const rows = Math.max(...used.filter(Boolean));
  const step = Math.min(MOST_COLUMN, Math.max(LEAST_COLUMN, (chartWidth() + GAP - 2) / used.length));
  const boxWidth = step - GAP;
  const x = ({ column }) => 1 + step * column;
  const y = ({ column, row }) => ROW * (row + (rows - used[column] + 1) / 2);
  const slowest = slowestLines(grant);
  const drawLine = ({ name, stops }) => svg("path", {
    class: slowest.has(name) ? "flow slowest" : "flow",
    d: `M${x(stops[0])} ${y(stops[0])}` + stops.slice(1).map((to, at) =>
      `H${x(to) - GAP}C${x(to) - GAP / 2} ${y(stops[at])} ${x(to) - GAP / 2} ${y(to)} ${x(to)} ${y(to)}`).join(""),
  });
  const drawBox = (box) => svg("a", { href: address("node", box.node), transform: `translate(${x(box)} ${y(box)})` },
    svg("rect", { class: "box", y: -BOX_HEIGHT / 2, width: boxWidth, height: BOX_HEIGHT, rx: 5 }),
    svg("text", { x: 7, y: -3 }, shorten(box.title, boxWidth - 8)),
    svg("text", { class: "faint", x: 7, y: 12 }, shorten(box.text, boxWidth)),
    svg("title", {}, `${box.title}: ${box.text}`));
  const width = step * used.length - GAP + 2;
  return [
    svg("svg", { class: "chart graph", width, viewBox: `0 0 ${width} ${ROW * rows}`, "aria-label": "The chain's graph" },
      lines.toSorted((a, b) => slowest.has(a.name) - slowest.has(b.name)).map(drawLine), [...boxes.values()].map(drawBox)),
    key([["load4", "a sink's slowest path"], ["wait", "other inputs"]]),
  ];
}
