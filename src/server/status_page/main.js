// Polls the API of the node that served the page, and shows the job that the URL's fragment names.

import { addRates, initializeCharts, renderCharts } from "./charts.js";
import { createBadge, createElement, getElement, updateChildren } from "./elements.js";
import { formatQuantity, formatTimeOfDay } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderSummary } from "./summary.js";
import { initializeQueries, renderCheckpoints, renderNodes, renderQueries } from "./tables.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const TOKEN_KEY = "lockstep-token";
const STATE_TONES = { running: "good", stopping: "warning", stopped: "muted", finished: "accent", failed: "error" };

class UnauthorizedError extends Error {}

let cachedPlan = { key: "", steps: [] };
let lastUpdateTime = null;
let refreshCount = 0;
let pollTimer;

async function fetchDocument(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  // Following a redirect would offer the token to another origin.
  const response = await fetch(`api/v1/${path}`, { headers, redirect: "error", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.status === 401) throw new UnauthorizedError();
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

// A job's queries can change between attempts.
async function fetchPlan(job) {
  const key = `${job.id} ${job.attempt?.id} ${job.queries?.length}`;
  if (cachedPlan.key !== key) cachedPlan = { key, ...(await fetchDocument(`jobs/${job.name}/plan`)) };
  return cachedPlan;
}

async function fetchView() {
  const node = await fetchDocument("node");
  if (!node.is_leader) return { node };
  const cluster = await fetchDocument("status");
  const job = cluster.jobs.find(({ name }) => `#${name}` === location.hash)
    ?? cluster.jobs.find(({ state }) => state === "running") ?? cluster.jobs[0];
  if (!job) return { node, cluster };
  const [history, plan] = await Promise.all([fetchDocument(`jobs/${job.name}/history`), fetchPlan(job)]);
  return { node, cluster, job, plan, history: { ...history, samples: addRates(history.samples) } };
}

function showConnectionProblem(...children) {
  getElement("connection").hidden = children.length === 0;
  updateChildren("connection", ...children);
}

function showLeaderLink(leaderUrl) {
  if (!/^https?:\/\//.test(leaderUrl)) return showConnectionProblem("The cluster has no leader at the moment.");
  const url = new URL(location.hash, leaderUrl);
  // Behind a forwarded port or a proxy, the leader's own host may be out of reach.
  if (url.hostname === location.hostname && lastUpdateTime === null) return location.replace(url);
  showConnectionProblem("This node does not lead the cluster. The leader's page is at ", createElement("a", { href: url }, leaderUrl), ".");
}

function showSections(visibilityById) {
  for (const [id, isVisible] of Object.entries(visibilityById)) getElement(id).hidden = !isVisible;
}

function renderView({ node, cluster, job, history, plan }) {
  showSections({ login: false });
  if (!cluster) return showLeaderLink(node.leader_url);
  showConnectionProblem();
  lastUpdateTime = history?.time ?? Date.now();
  showSections({ "no-jobs": !job, job, details: true, "graph-card": plan?.steps.length, "checkpoint-card": job, "query-card": job?.queries });
  document.title = job ? `${job.name}: ${job.state} · Lockstep` : "Lockstep";
  updateChildren("jobs", ...cluster.jobs.map(({ name, state }) =>
    createElement("a", { href: `#${name}`, "aria-current": name === job.name }, name, createBadge(state, STATE_TONES[state]))));
  updateChildren("cluster-summary",
    `${formatQuantity(cluster.nodes.length, "node")} · version ${node.version} · updated ${formatTimeOfDay(lastUpdateTime)} UTC`);
  renderNodes(cluster.nodes);
  if (!job) return;
  renderSummary(job, history);
  renderCheckpoints(history.checkpoints);
  renderQueries(job.queries ?? []);
  renderGraph(plan.key, plan.steps);
  renderCharts(history.samples);
}

function showLogin() {
  showSections({ login: true, "no-jobs": false, job: false, details: false, "query-card": false });
  showConnectionProblem(...(sessionStorage.getItem(TOKEN_KEY) ? ["The cluster refused that token."] : []));
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("token").focus();
}

// A later call supersedes one that is still waiting for a response.
async function refreshPage() {
  clearTimeout(pollTimer);
  const refreshNumber = ++refreshCount;
  try {
    const view = await fetchView();
    if (refreshNumber !== refreshCount) return;
    renderView(view);
  } catch (error) {
    if (refreshNumber !== refreshCount) return;
    if (error instanceof UnauthorizedError) return showLogin();
    const age = lastUpdateTime === null ? "" : ` The figures are from ${formatTimeOfDay(lastUpdateTime)} UTC.`;
    showConnectionProblem(`Cannot read the status from this node (${error.message}). Retrying.${age}`);
  }
  pollTimer = setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header value must be ASCII, as every valid token is.
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim().replace(/[^!-~]/g, "?"));
  getElement("token").value = "";
  refreshPage();
});
addEventListener("hashchange", refreshPage);
initializeCharts();
initializeQueries();
refreshPage();
