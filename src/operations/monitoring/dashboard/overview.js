// The totals and the feeds.
import { createElement, render } from "./dom.js";
import { createLookupLink } from "./lookup.js";
import * as widgets from "./widgets.js";

// A packet is due to be saved within 5 s.
const MAX_SAVE_LAG_SECONDS = 5;

const hasLowMargin = (feed, view) => feed.margin_seconds != null && feed.margin_seconds < view.delay_seconds / 4;
const hasHighSaveLag = (feed) => feed.save_lag_seconds > MAX_SAVE_LAG_SECONDS;
const describeFeedState = (feed) => (feed.state === "idle" ? "live, idle" : widgets.formatState(feed.state));
const describeLastPublisher = ({ publisher_heard_at: time }) =>
  time ? `publisher heard at ${widgets.formatTime(time)}` : "no publisher heard";

function getFeedTone(feed, view) {
  if (feed.affected_subscriptions > 0) return "bad";
  if (feed.state === "off_air" && feed.waiting_subscriptions > 0) return "notice";
  const isAtRisk = hasLowMargin(feed, view) || hasHighSaveLag(feed);
  return isAtRisk && feed.state === "flowing" ? "warning" : widgets.getTone(feed.state);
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
  const offAirCount = view.feeds.filter((feed) => feed.state === "off_air").length;
  const liveCount = view.feeds.filter((feed) => ["flowing", "degraded", "idle"].includes(feed.state)).length;
  const feedTone = liveCount + offAirCount < view.feeds.length ? "warning" : "";
  const rate = widgets.sumField(view.regions, "sent_bytes_per_second");
  const queueLength = widgets.sumField(view.regions, "queue_length");
  const refusalCount = widgets.sumField(view.regions, "refused_requests");
  render(
    "totals",
    createCountTile("Feeds live", liveCount, `of ${view.feeds.length}, ${offAirCount} off air`, feedTone),
    createCountTile(
      "Subscriptions on air",
      view.on_air_subscriptions,
      `of ${widgets.formatCount(view.subscriptions)}`,
      view.affected_subscriptions > 0 ? "bad" : "",
    ),
    createTile("Edge output", rate, ...widgets.formatRate(rate).split(" ")),
    createTile(
      "Lowest margin",
      margin,
      widgets.formatDuration(margin),
      `of ${widgets.formatDuration(view.delay_seconds)}`,
      marginTone,
    ),
    createCountTile(
      "Requests without service",
      queueLength + refusalCount,
      `${widgets.formatCount(queueLength)} queued`,
      queueLength + refusalCount > 0 ? "warning" : "",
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
  const tone = getFeedTone(feed, view);
  const createNote = (label, seconds, isAlarming) =>
    createElement("span", { class: isAlarming ? "note toned" : "note" }, `${label} ${widgets.formatDuration(seconds)}`);
  const state = describeFeedState(feed);
  const rate = ["flowing", "degraded"].includes(feed.state) ? widgets.formatRate(feed.bytes_per_second) : state;
  const audience = feed.affected_subscriptions
    ? `${widgets.formatCount(feed.affected_subscriptions)} of ${widgets.formatCount(feed.subscriptions)} affected`
    : widgets.formatQuantity(feed.subscriptions, "subscription");
  const title = [
    `${feed.name} from ${feed.venue}: ${state}`,
    `Declared: ${widgets.formatRate(feed.declared_bytes_per_second)}`,
    `Regions: ${feed.regions.join(", ") || "none"}`,
  ].join("\n");
  return createElement(
    "div",
    { class: `feed ${tone}`, title },
    createElement(
      "div",
      { class: "row" },
      createElement("b", {}, createLookupLink({ feed: feed.name }, feed.name)),
      createElement("span", { class: tone === "good" ? "" : "toned" }, rate),
    ),
    createElement(
      "div",
      { class: "audience" },
      createElement("span", { class: feed.affected_subscriptions ? "note toned" : "note" }, audience),
      widgets.createChart(runs, feed.declared_bytes_per_second * 1.3),
    ),
    feed.state === "off_air"
      ? createElement("div", { class: "note" }, describeLastPublisher(feed))
      : createElement(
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
    const labels = [describeFeedState(feed), feed.affected_subscriptions ? "affected" : ""];
    const isShown = matchesFilter(feed.name, feed.venue, widgets.formatState(feed.state), ...labels);
    return isShown ? [createFeedCard(feed, view, runs)] : [];
  });
  render("feeds", cards.length ? cards : createElement("p", { class: "muted" }, "No feed matches."));
}
