// The network's one state, and its problems.
import { createElement, render } from "./dom.js";
import { createLookupLink } from "./lookup.js";
import * as widgets from "./widgets.js";

const MAX_PROBLEM_ROW_COUNT = 30;
// The problems share the second number of links.
const MIN_CLIENT_LINK_COUNT = 8;
const MAX_CLIENT_LINK_COUNT = 40;

// A stale page shows `title` alone, and dims everything else.
export function renderState(title, tone, detail = "", isStale = true) {
  render("verdict", widgets.createBadge(title, tone));
  render("headline", title);
  render("summary", detail);
  document.getElementById("health").className = `panel ${tone}`;
  document.title = `${title} · feedrelay`;
  document.body.classList.toggle("stale", isStale);
  if (isStale) render("problems");
}

function createClientLinks(clients, linkCount) {
  const sorted = [...clients].sort(widgets.compareNames);
  const createLinks = (names) =>
    createElement(
      "div",
      { class: "clients" },
      names.map((client) => createLookupLink({ client }, client)),
    );
  const rest = sorted.slice(linkCount);
  const summary = createElement("summary", {}, `${widgets.formatCount(rest.length)} more`);
  return [
    createLinks(sorted.slice(0, linkCount)),
    rest.length ? createElement("details", {}, summary, createLinks(rest)) : "",
  ];
}

function createProblem(problem, linkCount) {
  const { severity, subject, detail } = problem;
  if (severity !== "outage") {
    const attributes = { class: severity === "notice" ? "notice" : "warning" };
    const links = problem.clients ? createClientLinks(problem.clients, linkCount) : "";
    return createElement("li", attributes, createElement("b", {}, subject), `: ${detail}`, links);
  }
  const extent = `${widgets.formatQuantity(problem.subscriptions, "subscription")} since ${widgets.formatTime(problem.start)}`;
  return createElement(
    "li",
    { class: "bad" },
    widgets.createBadge(widgets.formatState(problem.cause), "bad"),
    " ",
    subject ? [createElement("b", {}, subject), ": "] : "",
    `${detail} `,
    createElement("span", { class: "note" }, extent),
    createClientLinks(problem.clients, linkCount),
  );
}

function describeState(view) {
  if (view.state === "affected")
    return [`${widgets.formatQuantity(view.affected_clients, "rights-holder")} affected`, "bad"];
  if (view.state === "unknown") return ["Delivery unknown", "warning"];
  if (view.state === "at_risk") return ["At risk", "warning"];
  if (view.feeds.every((feed) => feed.state === "off_air")) return ["Off air", "neutral"];
  const awaitedFeeds = view.feeds.filter((feed) => feed.state === "off_air" && feed.waiting_subscriptions > 0);
  if (awaitedFeeds.length === 0) return ["Everything on air", "good"];
  const subject = awaitedFeeds.length === 1 ? `${awaitedFeeds[0].name} is` : `${awaitedFeeds.length} feeds are`;
  return [`${subject} off air`, "notice"];
}

export function renderHealth(view) {
  const { subscriptions, on_air_subscriptions: onAirCount, affected_subscriptions: affectedCount } = view;
  const unknownCount = view.unknown_subscriptions ?? 0;
  const silentCount = view.silent_subscriptions ?? 0;
  const waitingCount = subscriptions - onAirCount - affectedCount - unknownCount - silentCount;
  const summary = [
    `${widgets.formatQuantity(subscriptions, "subscription")}: ${widgets.formatCount(onAirCount)} on air`,
    `${widgets.formatCount(affectedCount)} without packets`,
    ...(silentCount ? [`${widgets.formatCount(silentCount)} silent`] : []),
    ...(unknownCount ? [`${widgets.formatCount(unknownCount)} unknown`] : []),
    ...(waitingCount ? [`${widgets.formatCount(waitingCount)} starting or off air`] : []),
  ];
  const isStale = view.state === "unknown";
  renderState(...describeState(view), isStale ? "The figures below may be out of date." : summary.join(", "), isStale);
  const listCount = view.problems.filter((problem) => problem.clients).length;
  const linkCount = Math.max(MIN_CLIENT_LINK_COUNT, Math.floor(MAX_CLIENT_LINK_COUNT / listCount));
  const rows = view.problems.slice(0, MAX_PROBLEM_ROW_COUNT).map((problem) => createProblem(problem, linkCount));
  if (view.problems.length > rows.length)
    rows.push(createElement("li", { class: "neutral" }, `${view.problems.length - rows.length} more`));
  render("problems", rows);
}

// Outages come from the delivery records. Only the other problems depend on the summaries that are still missing.
export function renderUnsettledHealth(view) {
  if (view.state !== "affected") return renderState("Collecting reports", "neutral");
  renderHealth({ ...view, problems: view.problems.filter((problem) => problem.severity === "outage") });
}
