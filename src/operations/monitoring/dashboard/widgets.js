// Requests, number formats, badges, tables and charts. A tone is a CSS class that selects a colour.
import { createElement } from "./dom.js";

const TONES = {
  good: ["healthy", "flowing", "idle"],
  warning: ["lossy", "congested", "damped", "degraded", "draining"],
  bad: [
    ...["down", "small_mtu", "too_slow", "unhealthy", "unreachable"],
    ...["no_signal", "encoder_silent", "publisher_lost", "venue_unreachable"],
  ],
};
const SEVERITIES = { good: 0, neutral: 1, warning: 2, bad: 3 };
const MISSING = "–";
const REQUEST_TIMEOUT_MS = 3000;

// Returns null on any failure.
export async function fetchDocument(url) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

export const getTone = (state) => Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "neutral";
export const getSeverity = (state) => SEVERITIES[getTone(state)];
export const getLoadTone = (ratio) => (ratio >= 0.85 ? "warning" : "");
export const sumField = (items, key) => items.reduce((sum, item) => sum + (item[key] ?? 0), 0);
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export const formatState = (state) => state.replaceAll("_", " ").replace("mtu", "MTU");
export const formatCount = (count) => count?.toLocaleString("en") ?? MISSING;
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (utcTime) => utcTime.slice(11, 19);
export const formatPercent = (ratio, digits = 0) => (ratio == null ? MISSING : `${(ratio * 100).toFixed(digits)}%`);

export function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  return Math.abs(seconds) < 1 ? `${(seconds * 1000).toFixed(0)} ms` : `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
}

export function formatRate(bytesPerSecond) {
  if (bytesPerSecond == null) return MISSING;
  const megabits = bytesPerSecond / 125000;
  if (megabits >= 1000) return `${(megabits / 1000).toFixed(megabits < 1e5 ? 2 : 0)} Gbit/s`;
  if (megabits > 0 && megabits < 0.1) return `${Math.ceil(megabits * 1000)} kbit/s`;
  return `${megabits.toFixed(megabits < 100 ? 1 : 0)} Mbit/s`;
}

export const createBadge = (text, tone) => createElement("span", { class: `badge ${tone}` }, text);
export const createStateBadge = (state) => createBadge(formatState(state), getTone(state));

export function createFigure(label, value, suffix = "", tone = "") {
  const suffixElement = createElement("small", {}, suffix);
  return [
    createElement("div", { class: "label" }, label),
    createElement("div", { class: tone ? `value toned ${tone}` : "value" }, value, suffixElement),
  ];
}

export function createMeter(ratio) {
  const bar = createElement("div", { style: `width: ${Math.min(100, (ratio ?? 0) * 100).toFixed(1)}%` });
  return createElement("div", { class: `meter ${getLoadTone(ratio)}` }, bar);
}

export function createMeasure(text, graphic, className = "") {
  return createElement("div", { class: `measure ${className}` }, createElement("span", {}, text), graphic);
}

export function createRow(cells, className = "") {
  return createElement(
    "tr",
    { class: className },
    cells.map((cell) => createElement("td", {}, cell)),
  );
}

// A narrow screen shows each cell's title before its value, in place of the header.
export function createTable(titles, rows) {
  for (const row of rows) titles.forEach((title, index) => row.children[index].setAttribute("data-title", title));
  const header = createElement(
    "tr",
    {},
    titles.map((title) => createElement("th", {}, title)),
  );
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, rows));
}

// `runs` come from History.record. The vertical axis runs from zero to `minimumScale` or the largest value.
export function createChart(runs, minimumScale, tone = "") {
  const scale = Math.max(minimumScale, ...runs.flat().map((point) => point.value * 1.1));
  const lines = runs.map((run) =>
    run.map(({ position, value }) => `${position.toFixed(1)},${(100 - (100 * Math.max(0, value)) / scale).toFixed(0)}`),
  );
  const areas = runs.map((run, index) => `M${run[0].position.toFixed(1)},100L${lines[index].join("L")}V100Z`);
  return createElement(
    "svg",
    { class: `chart ${tone}`, viewBox: "0 0 100 100", preserveAspectRatio: "none" },
    createElement("path", { class: "area", d: areas.join("") }),
    createElement("path", { class: "line", d: lines.map((line) => `M${line.join("L")}`).join("") }),
  );
}

// Draws runs of states as coloured intervals.
export function createTimeline(runs) {
  const intervals = runs.flatMap((run) => {
    const changes = run.filter((point, index) => index === 0 || point.value !== run[index - 1].value);
    return changes.map(({ position, value }, index) => {
      const end = (changes[index + 1] ?? run.at(-1)).position;
      return createElement("rect", { class: getTone(value), x: position, width: end - position, height: 1 });
    });
  });
  return createElement("svg", { class: "timeline", viewBox: "0 0 100 1", preserveAspectRatio: "none" }, intervals);
}
