// One panel per region, with a cell for each node, and the table of nodes.
import { createElement, render } from "./dom.js";
import { Pager } from "./pager.js";
import * as widgets from "./widgets.js";

const NODE_PAGE_SIZE = 20;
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

function createReasonBadges(countsByReason = {}, tone) {
  const badges = Object.entries(countsByReason).map(([reason, count]) =>
    widgets.createBadge(`${reason} × ${widgets.formatCount(count)}`, tone),
  );
  return createElement("div", { class: "badges muted" }, badges.length ? badges : "–");
}

function createRegionPanel(region, nodes) {
  const { admitted_bytes_per_second: admitted, headroom_bytes_per_second: headroom } = region;
  const isKnown = region.state !== "unknown";
  const note = isKnown ? "Brighter nodes are busier" : "Unknown: none of its gateways is in contact";
  const createFigure = (label, value, ...rest) => widgets.createFigure(label, isKnown ? value : "unknown", ...rest);
  const waitingCount = region.queue_length + region.refused_requests;
  const figures = [
    createFigure(
      "On air",
      widgets.formatCount(region.on_air_subscriptions),
      `of ${widgets.formatCount(region.subscriptions)}`,
      region.affected_subscriptions > 0 ? "bad" : "",
    ),
    createFigure("Admitted", widgets.formatRate(admitted)),
    createFigure("Headroom", widgets.formatRate(headroom), "", headroom === 0 ? "warning" : ""),
    createFigure("Waiting", widgets.formatCount(waitingCount), "", waitingCount > 0 ? "warning" : ""),
  ];
  return createElement(
    "section",
    { class: "panel" },
    createElement("h2", {}, region.name, createElement("span", { class: "note" }, note)),
    createElement(
      "div",
      { class: "figures" },
      figures.map((figure) => createElement("div", {}, figure)),
    ),
    headroom == null ? "" : widgets.createMeter(headroom > 0 ? admitted / (admitted + headroom) : 1),
    createCells(
      "Edges",
      nodes.filter((node) => node.role === "edge"),
    ),
    createCells(
      "Gateways, ingests and archives",
      nodes.filter((node) => node.role !== "edge"),
    ),
    createElement("h3", {}, "Requests without service"),
    createReasonBadges(region.waiting_requests, "warning"),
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
    createReasonBadges(node.refusals, "neutral"),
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

// By name: each node's index when the first page was last shown.
let nodeRanks = new Map();

// Later pages keep the order of the first one, or a change of load would move nodes onto a page that has been read.
function sortNodes(nodes, pager) {
  nodes.sort(compareNodes);
  if (pager.offset === 0) nodeRanks = new Map(nodes.map((node, index) => [node.name, index]));
  const getRank = (node) => nodeRanks.get(node.name) ?? nodeRanks.size;
  return nodes.sort((left, right) => getRank(left) - getRank(right));
}

export const createNodePager = (onChange) => new Pager("node-pager", NODE_PAGE_SIZE, onChange);

export function renderNodes(view, matchesFilter, pager) {
  const matches = view.nodes.filter((node) => matchesFilter(node.name, node.role, node.region, node.state));
  pager.limitOffset(matches.length);
  const page = sortNodes(matches, pager).slice(pager.offset, pager.offset + NODE_PAGE_SIZE);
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
    "Refusals since start",
    "Problem",
  ];
  render("nodes", widgets.createTable(titles, page.map(createNodeRow)));
  render("node-pager", pager.createButtons(matches.length));
  render("node-count", `${widgets.formatCount(matches.length)}, failed and busiest first`);
}
