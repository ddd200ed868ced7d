// The recorded delivery, gaps and events of a rights-holder, a feed or everybody. The query is in the URL's fragment.
import { createElement, render } from "./dom.js";
import * as widgets from "./widgets.js";

const REFRESH_INTERVAL_MS = 3000;
const DEFAULT_PERIOD_SECONDS = "900";

const form = document.getElementById("lookup-form");
// The period is by the gateway's clock, which the browser's may differ from.
let gatewayTime = null;
let requestTime = -Infinity;
let requestCount = 0;

function readQuery() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const period = parameters.get("period");
  return {
    client: parameters.get("client") ?? "",
    feed: parameters.get("feed") ?? "",
    period: [...form.elements.period.options].some(({ value }) => value === period) ? period : DEFAULT_PERIOD_SECONDS,
  };
}

export function createLookupLink(query, text) {
  return createElement("a", { href: `#${new URLSearchParams({ ...query, period: readQuery().period })}` }, text);
}

function createSection(title, titles, rows, emptyText) {
  const table = createElement("div", { class: "scrolling", tabindex: 0 }, widgets.createTable(titles, rows));
  return [createElement("h3", {}, title), rows.length ? table : createElement("p", { class: "muted" }, emptyText)];
}

function createDeliveryRow(client, totals) {
  return widgets.createRow([
    createLookupLink({ client }, client),
    createLookupLink({ feed: totals.feed }, totals.feed),
    totals.edges.join(", "),
    widgets.formatDuration(totals.on_air_seconds),
    widgets.formatCount(totals.released_bytes),
    widgets.formatCount(totals.gaps),
    widgets.formatCount(totals.gap_packets),
    widgets.formatPercent(totals.availability, 4),
  ]);
}

function createGapRow(gap) {
  return widgets.createRow([
    widgets.formatTime(gap.start),
    createLookupLink({ client: gap.client }, gap.client),
    createLookupLink({ feed: gap.feed }, gap.feed),
    widgets.createBadge(widgets.formatState(gap.cause), gap.ongoing ? "bad" : "neutral"),
    widgets.formatDuration(gap.seconds) + (gap.ongoing ? " so far" : ""),
    // Packets are counted when the subscriber learns how many it has missed.
    widgets.formatCount(gap.packets || null),
    gap.edge,
    gap.detail,
  ]);
}

function createEventRow({ start, end, detail }) {
  return widgets.createRow([widgets.formatTime(start), end ? widgets.formatTime(end) : "ongoing", detail]);
}

function renderReport(report, isFiltered) {
  const formatTitle = (title, rows, count) =>
    rows.length < count ? `${title} (newest ${rows.length} of ${widgets.formatCount(count)})` : `${title} (${count})`;
  const deliveryRows = report.clients.flatMap(({ client, feeds = [] }) =>
    feeds.map((totals) => createDeliveryRow(client, totals)),
  );
  const deliveryTitles = ["Rights-holder", "Feed", "Edges", "On air", "Bytes", "Gaps", "Gap packets", "Availability"];
  render(
    "delivery",
    isFiltered ? createSection("Delivery", deliveryTitles, deliveryRows, "No subscription matches these names.") : "",
  );
  render(
    "gaps",
    createSection(
      formatTitle("Gaps", report.gaps, report.gap_count),
      ["Start", "Rights-holder", "Feed", "Cause", "Duration", "Packets", "Edge", "Detail"],
      report.gaps.map(createGapRow).reverse(),
      "None in this period.",
    ),
  );
  render(
    "events",
    createSection(
      formatTitle("Events", report.events, report.event_count),
      ["Start", "End", "Event"],
      report.events.map(createEventRow).reverse(),
      "None in this period.",
    ),
  );
  if (!isFiltered) renderOptions("client-names", report.clients, "client");
}

function renderOptions(id, items, key) {
  render(
    id,
    items.map((item) => createElement("option", { value: item[key] })),
  );
}

async function refreshReport() {
  if (gatewayTime == null) return;
  requestTime = performance.now();
  const requestNumber = ++requestCount;
  const { client, feed, period } = readQuery();
  const report = await widgets.fetchDocument(`report?${new URLSearchParams({ client, feed, from: gatewayTime - period })}`);
  if (requestNumber !== requestCount) return;
  if (report?.clients) return renderReport(report, Boolean(client || feed));
  render("delivery", createElement("p", { class: "toned warning" }, "The gateway has not answered this query."));
  render("gaps");
  render("events");
}

export function updateLookup(view) {
  gatewayTime = view.unix_time;
  renderOptions("feed-names", view.feeds, "name");
  if (performance.now() - requestTime >= REFRESH_INTERVAL_MS) refreshReport();
}

function fillForm() {
  for (const [name, value] of Object.entries(readQuery())) form.elements[name].value = value;
}

// Names are case-sensitive, so one that differs from a known name only by its case is corrected.
function readInput(input) {
  const text = input.value.trim();
  const names = [...(input.list?.options ?? [])].map(({ value }) => value);
  return names.includes(text) ? text : (names.find((name) => name.toLowerCase() === text.toLowerCase()) ?? text);
}

function submitQuery(event) {
  event.preventDefault();
  location.hash = new URLSearchParams([...new FormData(form)].map(([name]) => [name, readInput(form.elements[name])]));
}

form.addEventListener("submit", submitQuery);
form.elements.period.addEventListener("change", submitQuery);
window.addEventListener("hashchange", () => {
  fillForm();
  if (!form.contains(document.activeElement)) form.elements.submit.focus();
  refreshReport();
});
fillForm();
