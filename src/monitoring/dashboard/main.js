// Polls /network while the page is visible, and renders it.
import { pairPaths, renderMap, renderPaths } from "./backbone.js";
import { render } from "./dom.js";
import { History } from "./history.js";
import { renderNodes, renderRegions } from "./nodes.js";
import { findProblems, renderFeeds, renderProblems, renderTotals } from "./overview.js";
import { createBadge, formatCount } from "./widgets.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;

const history = new History();
const feedFilter = document.getElementById("feed-filter");
const nodeFilter = document.getElementById("node-filter");
let view = null;

// Every word must occur in some field. A word in double quotes must equal a field.
function createMatcher(input) {
  const words = input.value.toLowerCase().split(/\s+/);
  const matchesWord = (field, word) => field.includes(word) || `"${field}"` === word;
  return (...fields) => words.every((word) => fields.some((field) => matchesWord(field.toLowerCase(), word)));
}

function renderVerdict(text, tone, isStale) {
  render("verdict", createBadge(text, tone));
  document.title = `${text} · feedrelay`;
  document.body.classList.toggle("stale", isStale);
}

function renderFilteredSections() {
  if (!view) return;
  renderFeeds(view, history, createMatcher(feedFilter));
  renderNodes(view, createMatcher(nodeFilter));
}

function renderView() {
  history.setTime(performance.now() / 1000);
  const paths = pairPaths(view);
  const problems = findProblems(view, paths);
  const problemText = `${formatCount(problems.length)} ${problems.length === 1 ? "problem" : "problems"}`;
  renderVerdict(problems.length ? problemText : "Healthy", problems[0]?.tone ?? "good", false);
  render("source", `Seen from ${view.gateway} at ${new Date().toISOString().slice(11, 19)} UTC`);
  renderTotals(view, history);
  renderMap(view, paths);
  renderProblems(problems);
  renderPaths(paths, history);
  renderRegions(view);
  renderFilteredSections();
}

async function fetchView() {
  try {
    const response = await fetch("network", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

async function refreshView() {
  setTimeout(refreshView, REFRESH_INTERVAL_MS);
  if (document.hidden) return renderVerdict("Paused", "neutral", true);
  const fetched = await fetchView();
  if (!fetched) return renderVerdict("The gateway does not answer", "bad", true);
  if (!fetched.settled) return renderVerdict("Collecting reports", "neutral", true);
  view = fetched;
  renderView();
}

feedFilter.addEventListener("input", renderFilteredSections);
nodeFilter.addEventListener("input", renderFilteredSections);
document.getElementById("regions").addEventListener("click", ({ target }) => {
  if (!target.dataset.node) return;
  nodeFilter.value = `"${target.dataset.node}"`;
  renderFilteredSections();
  nodeFilter.scrollIntoView({ behavior: "smooth", block: "center" });
});
refreshView();
