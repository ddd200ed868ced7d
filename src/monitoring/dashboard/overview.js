// The totals, the list of problems and the feeds.
import { createElement, render } from "./dom.js";
import * as widgets from "./widgets.js";

// A packet is due to be saved within 5 s.
const MAX_SAVE_LAG_SECONDS = 5;
const MAX_PROBLEM_ROW_COUNT = 100;

const hasLowMargin = (feed, view) => feed.margin_seconds != null && feed.margin_seconds < view.delay_seconds / 4;
const hasHighSaveLag = (feed) => feed.save_lag_seconds > MAX_SAVE_LAG_SECONDS;

function findFeedProblem(feed, view) {
  if (feed.state === "no_signal") return { tone: "bad", detail: "no signal" };
  if (feed.state === "degraded") return { tone: "warning", detail: `not reaching ${feed.stalled_nodes.join(", ")}` };
  if (hasLowMargin(feed, view))
    return { tone: "warning", detail: `margin ${widgets.formatDuration(feed.margin_seconds)}` };
  if (hasHighSaveLag(feed))
    return { tone: "warning", detail: `save lag ${widgets.formatDuration(feed.save_lag_seconds)}` };
  return null;
}

// Returns [{tone, subject, detail}], the most severe first.
export function findProblems(view, paths) {
  const problems = [];
  const addState = (subject, { state, problem }) => {
    if (widgets.getSeverity(state) < widgets.getSeverity("degraded")) return;
    problems.push({ tone: widgets.getTone(state), subject, detail: problem || widgets.formatState(state) });
  };
  for (const path of paths) addState(`${path.from} ↔ ${path.to} path ${path.index}`, path);
  for (const feed of view.feeds) {
    const problem = findFeedProblem(feed, view);
    if (problem) problems.push({ subject: feed.name, ...problem });
  }
  for (const { name, queue_length: length } of view.regions) {
    if (length > 0) problems.push({ tone: "warning", subject: name, detail: `${widgets.formatCount(length)} queued` });
  }
  for (const node of view.nodes) addState(node.name, node);
  for (const link of view.venue_links) addState(`${link.from} → ${link.to} path ${link.index}`, link);
  return problems.sort((left, right) => (right.tone === "bad") - (left.tone === "bad"));
}

export function renderProblems(problems) {
  const rows = problems
    .slice(0, MAX_PROBLEM_ROW_COUNT)
    .map(({ tone, subject, detail }) =>
      createElement("li", { class: tone }, createElement("b", {}, subject), `: ${detail}`),
    );
  if (problems.length > rows.length)
    rows.push(createElement("li", { class: "neutral" }, `${problems.length - rows.length} more`));
  render("problems", rows.length ? rows : createElement("li", { class: "good muted" }, "Nothing"));
}

export function renderTotals(view, history) {
  const createTile = (label, value, text, suffix = "", tone = "") => {
    const chart = widgets.createChart(history.record(`total ${label}`, value), 1, tone);
    return createElement("div", { class: "panel" }, widgets.createFigure(label, text, suffix, tone), chart);
  };
  const createCountTile = (label, count, suffix, tone) =>
    createTile(label, count, widgets.formatCount(count), suffix, tone);
  const healthyCount = widgets.sumField(view.regions, "healthy_nodes");
  const flowingFeeds = view.feeds.filter((feed) => feed.margin_seconds != null);
  const margin = flowingFeeds.length ? Math.min(...flowingFeeds.map((feed) => feed.margin_seconds)) : null;
  const marginTone = flowingFeeds.some((feed) => hasLowMargin(feed, view)) ? "warning" : "";
  const feedTone = view.feeds.some((feed) => feed.state === "no_signal") ? "bad" : "";
  const rate = widgets.sumField(view.regions, "sent_bytes_per_second");
  const queueLength = widgets.sumField(view.regions, "queue_length");
  const refusalCount = view.regions.reduce((sum, region) => sum + widgets.countRefusals(region), 0);
  render(
    "totals",
    createCountTile("Feeds flowing", flowingFeeds.length, `of ${view.feeds.length}`, feedTone),
    createCountTile("Subscriptions", widgets.sumField(view.regions, "subscriptions")),
    createTile("Edge output", rate, ...widgets.formatRate(rate).split(" ")),
    createTile(
      "Lowest margin",
      margin,
      widgets.formatDuration(margin),
      `of ${widgets.formatDuration(view.delay_seconds)}`,
      marginTone,
    ),
    createCountTile(
      "Queued",
      queueLength,
      `${widgets.formatCount(refusalCount)} refused`,
      queueLength > 0 ? "warning" : "",
    ),
    createCountTile(
      "Healthy nodes",
      healthyCount,
      `of ${widgets.formatCount(view.nodes.length)}`,
      healthyCount < view.nodes.length ? "warning" : "",
    ),
  );
}

function createFeedCard(feed, view, runs) {
  const problem = findFeedProblem(feed, view);
  const createNote = (label, seconds, isAlarming) =>
    createElement("span", { class: isAlarming ? "note toned" : "note" }, `${label} ${widgets.formatDuration(seconds)}`);
  const rate =
    feed.margin_seconds == null ? widgets.formatState(feed.state) : widgets.formatRate(feed.bytes_per_second);
  const title = [
    `${feed.name} from ${feed.venue}: ${problem?.detail ?? feed.state}`,
    `Declared: ${widgets.formatRate(feed.declared_bytes_per_second)}`,
    `Regions: ${feed.regions.join(", ") || "none"}`,
  ].join("\n");
  return createElement(
    "div",
    { class: `feed ${problem?.tone ?? widgets.getTone(feed.state)}`, title },
    createElement(
      "div",
      { class: "row" },
      createElement("b", { class: "truncated" }, feed.name),
      createElement("span", { class: problem ? "toned" : "" }, rate),
    ),
    widgets.createChart(runs, feed.declared_bytes_per_second * 1.3),
    createElement(
      "div",
      { class: "row" },
      createNote("margin", feed.margin_seconds, hasLowMargin(feed, view)),
      createNote("save", feed.save_lag_seconds, hasHighSaveLag(feed)),
    ),
  );
}

export function renderFeeds(view, history, matchesFilter) {
  const cards = view.feeds.flatMap((feed) => {
    const runs = history.record(`feed ${feed.name}`, feed.bytes_per_second);
    return matchesFilter(feed.name, feed.venue, widgets.formatState(feed.state))
      ? [createFeedCard(feed, view, runs)]
      : [];
  });
  render("feeds", cards.length ? cards : createElement("p", { class: "muted" }, "No feed matches."));
}
