// The network's one state, and its problems.
import { createElement, render } from "./dom.js";
import { createLookupLink } from "./lookup.js";
import * as widgets from "./widgets.js";

const MAX_PROBLEM_ROW_COUNT = 30;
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

function createClientLinks(clients) {
  const sorted = [...clients].sort(widgets.compareNames);
  const createLinks = (names) =>
    createElement(
      "div",
      { class: "clients" },
      names.map((client) => createLookupLink({ client }, client)),
    );
  const rest = sorted.slice(MAX_CLIENT_LINK_COUNT);
  const summary = createElement("summary", {}, `${widgets.formatCount(rest.length)} more`);
  return [
    createLinks(sorted.slice(0, MAX_CLIENT_LINK_COUNT)),
    rest.length ? createElement("details", {}, summary, createLinks(rest)) : "",
  ];
}

function createProblem(problem) {
  const { severity, subject, detail } = problem;
  if (severity !== "outage")
    return createElement("li", { class: "warning" }, createElement("b", {}, subject), `: ${detail}`);
  const extent = `${widgets.formatQuantity(problem.subscriptions, "subscription")} since ${widgets.formatTime(problem.start)}`;
  return createElement(
    "li",
    { class: "bad" },
    widgets.createBadge(widgets.formatState(problem.cause), "bad"),
    " ",
    subject ? [createElement("b", {}, subject), ": "] : "",
    `${detail} `,
    createElement("span", { class: "note" }, extent),
    createClientLinks(problem.clients),
  );
}

function describeState(view) {
  if (view.state === "affected")
    return [`${widgets.formatQuantity(view.affected_clients, "rights-holder")} affected`, "bad"];
  if (view.state === "unknown") return ["Delivery unknown", "warning"];
  if (view.state === "at_risk") return ["At risk", "warning"];
  return view.feeds.every((feed) => feed.state === "off_air") ? ["Off air", "neutral"] : ["Everything on air", "good"];
}

export function renderHealth(view) {
  const { subscriptions, on_air_subscriptions: onAirCount, affected_subscriptions: affectedCount } = view;
  const waitingCount = subscriptions - onAirCount - affectedCount;
  const summary = [
    `${widgets.formatQuantity(subscriptions, "subscription")}: ${widgets.formatCount(onAirCount)} on air`,
    `${widgets.formatCount(affectedCount)} without packets`,
    ...(waitingCount ? [`${widgets.formatCount(waitingCount)} starting or off air`] : []),
  ];
  const isStale = view.state === "unknown";
  renderState(...describeState(view), isStale ? "The figures below may be out of date." : summary.join(", "), isStale);
  const rows = view.problems.slice(0, MAX_PROBLEM_ROW_COUNT).map(createProblem);
  if (view.problems.length > rows.length)
    rows.push(createElement("li", { class: "neutral" }, `${view.problems.length - rows.length} more`));
  render("problems", rows);
}
