// The map of the regions and the table of the paths between them.
import { createElement, render } from "./dom.js";
import * as widgets from "./widgets.js";

const MAX_LINE_LENGTH = 11;

// Joins the two directions of each path. Its state is that of the worse one.
export function pairPaths(view) {
  return view.paths
    .filter((path) => path.from < path.to)
    .map((forward) => {
      const isReverse = (path) => path.from === forward.to && path.to === forward.from && path.index === forward.index;
      const directions = [forward, view.paths.find(isReverse) ?? { state: "unknown" }];
      const getMaximum = (key) => {
        const values = directions.map((path) => path[key]).filter((value) => value != null);
        return values.length ? Math.max(...values) : null;
      };
      const states = directions.map((path) => path.state).filter((state) => state !== "unknown");
      states.sort((left, right) => widgets.getSeverity(right) - widgets.getSeverity(left));
      return {
        ...forward,
        directions,
        state: states[0] ?? "unknown",
        round_trip_seconds: getMaximum("round_trip_seconds"),
        loss_ratio: getMaximum("loss_ratio"),
      };
    });
}

function createPathLine(path, siblingCount, positions) {
  const [from, to] = [positions.get(path.from), positions.get(path.to)];
  const offset = ((path.index - (siblingCount - 1) / 2) * 9) / Math.hypot(to.x - from.x, to.y - from.y);
  const [shiftX, shiftY] = [(from.y - to.y) * offset, (to.x - from.x) * offset];
  const ends = { x1: from.x + shiftX, y1: from.y + shiftY, x2: to.x + shiftX, y2: to.y + shiftY };
  return createElement("line", { class: widgets.getTone(path.state), ...ends });
}

// Breaks after separators. A name that is too long keeps its end, in which related names differ.
function wrapName(name) {
  const lines = [];
  for (const word of name.match(new RegExp(`[^-_.]{1,${MAX_LINE_LENGTH - 1}}[-_.]?|.`, "g"))) {
    if (lines.length && lines.at(-1).length + word.length <= MAX_LINE_LENGTH) lines[lines.length - 1] += word;
    else lines.push(word);
  }
  return lines.length > 3 ? [`${lines[0]}…`, ...lines.slice(-2)] : lines;
}

function createRegionCircle(region, { x, y }, radius) {
  const partialTone = region.healthy_nodes > 0 ? "warning" : "bad";
  const tone = region.healthy_nodes === region.nodes ? "good" : partialTone;
  const lines = wrapName(region.name);
  const getLineY = (index) => y + 5 + (index - lines.length / 2) * 14;
  const count = region.state === "unknown" ? "unknown" : `${region.healthy_nodes} / ${region.nodes}`;
  return createElement(
    "g",
    {},
    createElement("title", {}, region.name),
    createElement("circle", { class: tone, cx: x, cy: y, r: radius }),
    lines.map((line, index) => createElement("text", { x, y: getLineY(index) }, line)),
    createElement("text", { x, y: getLineY(lines.length), class: "muted" }, count),
  );
}

export function renderMap(view, paths) {
  const count = view.regions.length;
  const radius = count > 5 ? 32 : 42;
  const positions = new Map(
    view.regions.map((region, index) => {
      const angle = (2 * Math.PI * index) / count - (count === 2 ? Math.PI / 2 : 0);
      return [region.name, { x: 145 * Math.sin(angle), y: -95 * Math.cos(angle) }];
    }),
  );
  const heights = [...positions.values()].map(({ y }) => y);
  const top = Math.min(...heights) - radius - 4;
  const countSiblings = (path) => paths.filter(({ from, to }) => from === path.from && to === path.to).length;
  const map = createElement(
    "svg",
    {
      viewBox: `-195 ${top} 390 ${Math.max(...heights) + radius + 4 - top}`,
      role: "img",
      "aria-label": "Map of regions",
    },
    paths.map((path) => createPathLine(path, countSiblings(path), positions)),
    view.regions.map((region) => createRegionCircle(region, positions.get(region.name), radius)),
  );
  render("map", map);
}

function createPathRow(path, history) {
  const record = (field, value) => history.record(`path ${path.from} ${path.to} ${path.index} ${field}`, value);
  const roundTripChart = widgets.createChart(record("round trip", path.round_trip_seconds), 0.01);
  const lossChart = widgets.createChart(record("loss", path.loss_ratio), 0.05, path.loss_ratio > 0.05 ? "warning" : "");
  const loads = path.directions.map(({ bytes_per_second: rate, capacity_bytes_per_second: capacity }, index) => {
    const tone = capacity ? widgets.getLoadTone(rate / capacity) : "";
    return widgets.createMeasure(
      widgets.formatRate(rate),
      widgets.createChart(record(index, rate), capacity ?? 125000, tone),
    );
  });
  const cells = [
    path.index === 0 ? createElement("b", {}, `${path.from} ↔ ${path.to}`) : "",
    String(path.index),
    widgets.createMeasure(widgets.createStateBadge(path.state), widgets.createTimeline(record("state", path.state))),
    widgets.createMeasure(widgets.formatDuration(path.round_trip_seconds), roundTripChart, "narrow"),
    widgets.createMeasure(widgets.formatPercent(path.loss_ratio, 1), lossChart, "narrow"),
    ...loads,
  ];
  return widgets.createRow(cells, path.index > 0 ? "continued" : "");
}

export function renderPaths(paths, history) {
  const titles = ["Regions", "Path", "State", "Round trip", "Loss", "Load →", "Load ←"];
  const rows = paths.map((path) => createPathRow(path, history));
  const placeholder = createElement("p", { class: "muted" }, "Only one region has gateways.");
  render("paths", rows.length ? widgets.createTable(titles, rows) : placeholder);
  render("window", `Last ${history.getWindowSeconds().toFixed(0)} s`);
}
