// One panel per region, with a cell for each node, and the table of nodes.
import { createElement, render } from "./dom.js";
import * as widgets from "./widgets.js";

const MAX_NODE_ROW_COUNT = 20;
const MAX_LARGE_CELL_COUNT = 60;

// The use of the scarcer resource: the busiest worker or the uplink.
function getLoadRatio(node) {
  const uplinkRatio = node.uplink_bytes_per_second ? node.sent_bytes_per_second / node.uplink_bytes_per_second : 0;
  return Math.max(node.busy_ratio ?? 0, uplinkRatio);
}

function createCell(node) {
  const load = getLoadRatio(node);
  const tone = node.state === "healthy" ? widgets.getLoadTone(load) : widgets.getTone(node.state);
  return createElement("span", {
    class: `cell ${tone}`,
    style: `opacity: ${tone ? 1 : (0.25 + 0.85 * load).toFixed(2)}`,
    title: `${node.name}: ${node.state}, load ${widgets.formatPercent(load)}`,
    "data-node": node.name,
  });
}

function createCells(title, nodes) {
  const className = nodes.length > MAX_LARGE_CELL_COUNT ? "cells dense" : "cells";
  return [
    createElement("h3", {}, `${title} (${nodes.length})`),
    createElement("div", { class: className }, nodes.map(createCell)),
  ];
}

function createRefusalBadges(item) {
  const badges = Object.entries(item.refusals ?? {}).map(([reason, count]) =>
    widgets.createBadge(`${reason} × ${widgets.formatCount(count)}`, "warning"),
  );
  return createElement("div", { class: "badges muted" }, badges.length ? badges : "–");
}

function createRegionPanel(region, nodes) {
  const { admitted_bytes_per_second: admitted, budget_bytes_per_second: budget, queue_length: queueLength } = region;
  const figures = [
    widgets.createFigure(
      "On air",
      widgets.formatCount(region.on_air_subscriptions),
      `of ${widgets.formatCount(region.subscriptions)}`,
      region.affected_subscriptions > 0 ? "bad" : "",
    ),
    widgets.createFigure("Admitted", widgets.formatRate(admitted)),
    widgets.createFigure("Headroom", widgets.formatRate(budget == null ? null : Math.max(0, budget - admitted))),
    widgets.createFigure("Queued", widgets.formatCount(queueLength), "", queueLength > 0 ? "warning" : ""),
  ];
  return createElement(
    "section",
    { class: "panel" },
    createElement("h2", {}, region.name, createElement("span", { class: "note" }, "Brighter nodes are busier")),
    createElement(
      "div",
      { class: "figures" },
      figures.map((figure) => createElement("div", {}, figure)),
    ),
    budget ? widgets.createMeter(admitted / budget) : "",
    createCells(
      "Edges",
      nodes.filter((node) => node.role === "edge"),
    ),
    createCells(
      "Gateways, ingests and archives",
      nodes.filter((node) => node.role !== "edge"),
    ),
    createElement("h3", {}, "Refusals"),
    createRefusalBadges(region),
  );
}

export function renderRegions(view) {
  const selectNodes = (region) => view.nodes.filter((node) => node.region === region.name);
  render(
    "regions",
    view.regions.map((region) => createRegionPanel(region, selectNodes(region))),
  );
}

function createNodeRow(node) {
  const { sent_bytes_per_second: rate, uplink_bytes_per_second: uplink } = node;
  return widgets.createRow([
    createElement("b", {}, node.name),
    node.role,
    node.region,
    widgets.createStateBadge(node.state),
    widgets.createMeasure(widgets.formatPercent(node.busy_ratio), widgets.createMeter(node.busy_ratio), "narrow"),
    widgets.createMeasure(widgets.formatRate(rate), uplink ? widgets.createMeter(rate / uplink) : ""),
    widgets.formatCount(node.subscriptions),
    widgets.formatCount(node.feeds),
    widgets.formatCount(node.queue_length),
    createRefusalBadges(node),
    node.problem_count > 1 ? `${node.problem}, and ${node.problem_count - 1} more` : (node.problem ?? ""),
  ]);
}

// Load is compared in steps of 10%, so that rows do not change order at every refresh.
function compareNodes(left, right) {
  const getLoadStep = (node) => Math.floor(getLoadRatio(node) * 10);
  return (
    widgets.getSeverity(right.state) - widgets.getSeverity(left.state) ||
    getLoadStep(right) - getLoadStep(left) ||
    (right.subscriptions ?? 0) - (left.subscriptions ?? 0) ||
    widgets.compareNames(left.name, right.name)
  );
}

export function renderNodes(view, matchesFilter) {
  const matches = view.nodes.filter((node) => matchesFilter(node.name, node.role, node.region, node.state));
  const rows = matches.sort(compareNodes).slice(0, MAX_NODE_ROW_COUNT).map(createNodeRow);
  const titles = [
    "Node",
    "Role",
    "Region",
    "State",
    "CPU",
    "Output",
    "Subscriptions",
    "Feeds",
    "Queued",
    "Refusals",
    "Problem",
  ];
  render("nodes", widgets.createTable(titles, rows));
  render("node-count", `${rows.length} of ${widgets.formatCount(matches.length)}, failed and busiest first`);
}
