// Time series of the leader's samples. The pointer selects one time in all charts.

import { createElement, createSvgElement, getElement } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatTimeOfDay } from "./format.js";

const HEIGHT = 132;
const MARGIN = { left: 54, right: 4, top: 8, bottom: 18 };
const MIN_SPAN_MS = 60_000;
const MAX_GAP_MS = 3500;
const RATE_SAMPLE_COUNT = 10;

const CHARTS = [
  { title: "Throughput", format: (rate) => (rate == null ? "–" : `${formatCount(Math.round(rate))}/s`), unitBase: 1,
    formatTick: (rate) => `${formatCount(rate)}/s`, series: [["events", "event_rate"]] },
  { title: "Delay", format: formatDuration, unitBase: 1,
    series: [["watermark", "watermark_lag_ms"], ["output", "output_lag_ms"]] },
  { title: "Load", format: (load) => (load == null ? "–" : load.toFixed(2)), unitBase: 1,
    formatTick: formatCount, series: [["busy threads", "busy_threads"], ["blocked", "blocked_fraction"]] },
  { title: "State", format: formatBytes, unitBase: 1024, series: [["size", "state_bytes"]] },
];
const TONES = ["accent", "second"];

let currentSamples = [];
let pointerFraction = null;

// Input advances in steps, at the pace of its sparsest partition, so rates are averaged over several samples.
export function addRates(samples) {
  return samples.map((sample, index) => {
    const earlier = samples.slice(Math.max(index - RATE_SAMPLE_COUNT, 0), index)
      .find((candidate) => candidate.attempt_id === sample.attempt_id);
    const getRate = (key) => (earlier ? Math.max(sample[key] - earlier[key], 0) / (sample.time - earlier.time) : null);
    const eventRate = earlier ? 1000 * getRate("input_events") : null;
    return { ...sample, event_rate: eventRate, busy_threads: getRate("busy_ms"), blocked_fraction: getRate("blocked_ms") };
  });
}

// Rounds up to a value whose half is a round number of the displayed unit.
function roundAxisLimit(value, unitBase) {
  if (value <= 0) return 0;
  const unit = unitBase === 1 ? 1 : unitBase ** Math.floor(Math.log(value) / Math.log(unitBase));
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value * (1 - 1e-9));
}

// A line is interrupted where a value is missing or the job had no attempt.
function splitIntoRuns(samples, key) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (sample[key] == null) return;
    const previous = samples[index - 1];
    if (previous?.[key] == null || sample.time - previous.time > MAX_GAP_MS) runs.push([]);
    runs.at(-1).push(sample);
  });
  return runs;
}

function drawAxes(svg, chart, scale, width) {
  for (const value of new Set([scale.min, (scale.min + scale.max) / 2, scale.max])) {
    const y = Math.round(scale.getY(value)) + 0.5;
    svg.append(
      createSvgElement("line", { class: "grid-line", x1: MARGIN.left, x2: width, y1: y, y2: y }),
      createSvgElement("text", { x: MARGIN.left - 6, y: y + 3, "text-anchor": "end" }, (chart.formatTick ?? chart.format)(value)));
  }
  for (const [time, anchor] of [[scale.startTime, "start"], [scale.endTime, "end"]]) {
    svg.append(createSvgElement("text", { x: scale.getX(time), y: HEIGHT - 3, "text-anchor": anchor }, formatTimeOfDay(time)));
  }
}

function drawSeries(svg, key, tone, scale) {
  for (const run of splitIntoRuns(currentSamples, key)) {
    const line = `M${run.map((sample) => `${scale.getX(sample.time).toFixed(1)} ${scale.getY(sample[key]).toFixed(1)}`).join("L")}`;
    svg.append(
      createSvgElement("path", { class: `series-area ${tone}`, d: `${line}V${scale.getY(0)}H${scale.getX(run[0].time)}Z` }),
      createSvgElement("path", { class: `series-line ${tone}`, d: line }));
  }
}

function createScale(chart, width) {
  const endTime = currentSamples.at(-1).time;
  const startTime = Math.min(currentSamples[0].time, endTime - MIN_SPAN_MS);
  const values = currentSamples.flatMap((sample) => chart.series.map(([, key]) => sample[key] ?? 0));
  const min = 0 - roundAxisLimit(-Math.min(...values), chart.unitBase);
  const max = roundAxisLimit(Math.max(...values), chart.unitBase);
  return {
    startTime, endTime, min, max,
    getX: (time) => MARGIN.left + ((time - startTime) / (endTime - startTime)) * (width - MARGIN.left - MARGIN.right),
    getY: (value) => MARGIN.top + (1 - (value - min) / (max - min || 1)) * (HEIGHT - MARGIN.top - MARGIN.bottom),
  };
}

function drawChart(chart, card) {
  const [legend, plot] = [card.querySelector(".legend"), card.lastChild];
  if (currentSamples.length === 0) {
    legend.replaceChildren();
    return plot.replaceChildren(createElement("p", { class: "muted" }, "No samples yet."));
  }
  const width = plot.clientWidth;
  const scale = createScale(chart, width);
  const svg = createSvgElement("svg", { width, height: HEIGHT, role: "img", "aria-label": chart.title });
  drawAxes(svg, chart, scale, width);
  chart.series.forEach(([, key], index) => drawSeries(svg, key, TONES[index], scale));
  const selectedTime = scale.startTime + (pointerFraction ?? 1) * (scale.endTime - scale.startTime);
  const selected = currentSamples.find((sample) => sample.time >= selectedTime) ?? currentSamples.at(-1);
  if (pointerFraction != null) {
    const x = scale.getX(selected.time);
    svg.append(
      createSvgElement("line", { class: "cursor-line", x1: x, x2: x, y1: MARGIN.top, y2: HEIGHT - MARGIN.bottom }),
      createSvgElement("text", { x: (width + MARGIN.left) / 2, y: HEIGHT - 3, "text-anchor": "middle" }, formatTimeOfDay(selected.time)));
  }
  legend.replaceChildren(...chart.series.map(([name, key], index) =>
    createElement("span", { class: TONES[index] }, `${name} `, createElement("b", {}, chart.format(selected[key])))));
  plot.replaceChildren(svg);
}

function drawCharts() {
  CHARTS.forEach((chart, index) => drawChart(chart, getElement("charts").children[index]));
}

export function initializeCharts() {
  for (const chart of CHARTS) {
    const plot = createElement("div");
    const heading = createElement("h2", {}, chart.title, createElement("span", { class: "legend" }));
    const card = createElement("div", { class: "card" }, heading, plot);
    card.addEventListener("pointermove", (event) => {
      const { left, width } = plot.getBoundingClientRect();
      pointerFraction = (event.clientX - left - MARGIN.left) / (width - MARGIN.left - MARGIN.right);
      drawCharts();
    });
    card.addEventListener("pointerleave", () => {
      pointerFraction = null;
      drawCharts();
    });
    getElement("charts").append(card);
  }
}

export function renderCharts(samples) {
  currentSamples = samples;
  drawCharts();
}
