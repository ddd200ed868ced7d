// The recorded delivery, gaps and events of a rights-holder, a feed or everybody. The query is in the URL's fragment.
import { createElement, render } from "./dom.js";
import { Pager } from "./pager.js";
import * as widgets from "./widgets.js";

const REFRESH_INTERVAL_MS = 3000;
const DEFAULT_PERIOD_SECONDS = "900";
// As the gateway answers.
const PAGE_SIZE = 200;
// Running totals of other regions arrive once a minute.
const MAX_RECORD_LAG_MS = 70_000;
const MAX_MATCH_COUNT = 40;

const form = document.getElementById("lookup-form");
let requestTime = -Infinity;
let requestCount = 0;
let view = null;
// The rights-holders that have records in a period.
let recordedClients = { period: null, names: [] };
const gapPager = new Pager("gaps", PAGE_SIZE, refreshReport);
const eventPager = new Pager("events", PAGE_SIZE, refreshReport);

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

function createSection(title, titles, rows, emptyText, buttons = "") {
  const table = createElement("div", { class: "scrolling", tabindex: 0 }, widgets.createTable(titles, rows));
  const content = rows.length ? table : createElement("p", { class: "muted" }, emptyText);
  return [createElement("h3", {}, title), content, buttons];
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
    widgets.formatDuration(totals.unknown_seconds || null),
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

function createIncompletenessWarning({ complete_until: time, to }) {
  if (Date.parse(to) - Date.parse(time) < MAX_RECORD_LAG_MS) return "";
  const text = time ? `after ${widgets.formatTime(time)}` : "of this period";
  return createElement("p", { class: "toned warning" }, `This gateway may lack records ${text}.`);
}

function renderReport(report, isFiltered) {
  const formatTitle = (title, count) => `${title} (${widgets.formatCount(count)})`;
  gapPager.limitOffset(report.gap_count);
  eventPager.limitOffset(report.event_count);
  const deliveryRows = report.clients.flatMap(({ client, feeds = [] }) =>
    feeds.map((totals) => createDeliveryRow(client, totals)),
  );
  const totalTitles = ["On air", "Bytes", "Gaps", "Gap packets", "Unknown", "Availability"];
  const deliveryTitles = ["Rights-holder", "Feed", "Edges", ...totalTitles];
  render(
    "delivery",
    createIncompletenessWarning(report),
    isFiltered ? createSection("Delivery", deliveryTitles, deliveryRows, "No subscription matches these names.") : "",
  );
  render(
    "gaps",
    createSection(
      formatTitle("Gaps", report.gap_count),
      ["Start", "Rights-holder", "Feed", "Cause", "Duration", "Packets", "Edge", "Detail"],
      report.gaps.map(createGapRow).reverse(),
      "None in this period.",
      gapPager.createButtons(report.gap_count),
    ),
  );
  render(
    "events",
    createSection(
      formatTitle("Events", report.event_count),
      ["Start", "End", "Event"],
      report.events.map(createEventRow).reverse(),
      "None in this period.",
      eventPager.createButtons(report.event_count),
    ),
  );
}

function renderRequests() {
  const requests = view.requests.filter(({ client }) => client === readQuery().client);
  const rows = requests.map(({ region, state, reason, count }) =>
    widgets.createRow([region, widgets.createBadge(state, "warning"), reason, widgets.formatCount(count || null)]),
  );
  const titles = ["Region", "State", "Reason", "Requests"];
  render("requests", rows.length ? createSection("Requests without service", titles, rows) : "");
}

function listNames(key) {
  if (key === "feed") return view.feeds.map(({ name }) => name);
  return [...new Set([...recordedClients.names, ...view.requests.map(({ client }) => client)])];
}

// Names are case-sensitive. Without an equal one, those that differ only by case match, or else those that contain it.
function findMatches(text, names) {
  if (!text || names.includes(text)) return [text];
  const matches = names.filter((name) => name.toLowerCase().includes(text.toLowerCase()));
  const equalNames = matches.filter((name) => name.length === text.length);
  return (equalNames.length ? equalNames : matches).sort(widgets.compareNames);
}

// Replaces a name that has one match, and lists several. Returns false if no report is to be shown.
function resolveNames(query) {
  const choices = [];
  for (const key of ["client", "feed"]) {
    const matches = findMatches(query[key], listNames(key));
    if (matches.length === 1 && matches[0] !== query[key]) {
      location.replace(`#${new URLSearchParams({ ...query, [key]: matches[0] })}`);
      return false;
    }
    if (matches.length < 2) continue;
    const links = matches.slice(0, MAX_MATCH_COUNT).map((name) => createLookupLink({ ...query, [key]: name }, name));
    choices.push(
      createElement("h3", {}, `Names that contain "${query[key]}" (${widgets.formatCount(matches.length)})`),
      createElement("div", { class: "clients" }, links),
    );
  }
  render("matches", choices);
  if (choices.length) for (const id of ["delivery", "gaps", "events"]) render(id);
  return choices.length === 0;
}

// The period is by the gateway's clock, which the browser's may differ from.
async function fetchReport({ client, feed, period }, offsets = {}) {
  const parameters = new URLSearchParams({ client, feed, from: view.unix_time - period, ...offsets });
  const report = await widgets.fetchDocument(`report?${parameters}`);
  if (report?.clients && !client && !feed) recordedClients = { period, names: report.clients.map((row) => row.client) };
  return report?.clients ? report : null;
}

async function refreshReport() {
  if (!view) return;
  requestTime = performance.now();
  const requestNumber = ++requestCount;
  const query = readQuery();
  const isFiltered = Boolean(query.client || query.feed);
  const report = await fetchReport(query, { gap_offset: gapPager.offset, event_offset: eventPager.offset });
  // The text may be a part of a name that is newer than the list.
  const isUnmatched = query.client && report?.clients.length === 0 && !recordedClients.names.includes(query.client);
  if (isFiltered && (isUnmatched || recordedClients.period !== query.period))
    await fetchReport({ ...query, client: "", feed: "" });
  if (requestNumber !== requestCount) return;
  // A name that has records needs no correction, although the list of names may be older.
  if (query.client && report?.clients.length && !recordedClients.names.includes(query.client))
    recordedClients.names.push(query.client);
  if (!resolveNames(query)) return;
  if (report) return renderReport(report, isFiltered);
  render("delivery", createElement("p", { class: "toned warning" }, "The gateway has not answered this query."));
  render("gaps");
  render("events");
}

export function updateLookup(currentView) {
  view = currentView;
  for (const key of ["client", "feed"]) {
    const options = listNames(key).map((value) => createElement("option", { value }));
    render(`${key}-names`, options);
  }
  renderRequests();
  if (performance.now() - requestTime >= REFRESH_INTERVAL_MS) refreshReport();
}

function fillForm() {
  for (const [name, value] of Object.entries(readQuery())) form.elements[name].value = value;
}

function submitQuery(event) {
  event.preventDefault();
  location.hash = new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, value.trim()]));
}

form.addEventListener("submit", submitQuery);
form.elements.period.addEventListener("change", submitQuery);
window.addEventListener("hashchange", () => {
  fillForm();
  gapPager.offset = eventPager.offset = 0;
  if (view) renderRequests();
  if (!form.contains(document.activeElement)) form.elements.submit.focus();
  refreshReport();
});
fillForm();
