// Polls the API of the node that served the page, and shows the job that the URL's fragment names.

import { addRates, initializeCharts, renderCharts } from "./charts.js";
import { createBadge, createElement, getElement, updateChildren } from "./elements.js";
import { formatQuantity, formatTimeOfDay } from "./format.js";
import { renderGraph } from "./graph.js";
import { getJobCondition, renderSummary } from "./summary.js";
import { initializeQueries, renderCheckpoints, renderNodes, renderQueries } from "./tables.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const SLOW_RESPONSE_MS = 2000;
// Longer than an election, and than the shutdown of a whole cluster.
const FAILOVER_DELAY_MS = 5000;
// Says that another node's page has opened this one, so the browser reaches the nodes without a proxy.
const MOVED_QUERY = "?moved";
const MAX_NODE_LINK_COUNT = 3;
const TOKEN_KEY = "lockstep-token";
const CONDITION_TONES = { running: "good", stopped: "muted", unknown: "muted", finished: "accent", failed: "error" };

class UnauthorizedError extends Error {}

const hasMoved = location.search === MOVED_QUERY;
let cachedPlan = { key: "", steps: [] };
let lastUpdateTime = null;
let lastCluster = null;
let renderedHash = null;
let outageStartTime = null;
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
  const findJob = (expectedState) => cluster.jobs.find(({ state }) => state === expectedState);
  const job = location.hash ? cluster.jobs.find(({ name }) => `#${name}` === location.hash)
    : findJob("running") ?? findJob("failed") ?? cluster.jobs[0];
  if (!job) return { node, cluster };
  const [history, plan] = await Promise.all([fetchDocument(`jobs/${job.name}/history`), fetchPlan(job)]);
  return { node, cluster, job, plan, history: { ...history, samples: addRates(history.samples) } };
}

function showConnectionProblem(...children) {
  getElement("connection").hidden = children.length === 0;
  updateChildren("connection", ...children);
}

function renderJobLinks(jobs, getCondition) {
  updateChildren("jobs", ...jobs.map((job) => createElement("a", { href: `#${job.name}`, "aria-current": `#${job.name}` === location.hash },
    job.name, createBadge(getCondition(job), CONDITION_TONES[getCondition(job)] ?? "warning"))));
}

function markFiguresStale(...explanation) {
  if (!lastCluster) return showConnectionProblem(...explanation);
  showConnectionProblem(...explanation, ` The figures are out of date: they are from ${formatTimeOfDay(lastUpdateTime)} UTC.`);
  document.body.classList.add("stale");
  document.title = "Out of date · Lockstep";
  renderJobLinks(lastCluster.jobs, () => "unknown");
}

function isHttpUrl(text) {
  return /^https?:\/\//.test(text);
}

function createPageLink(apiUrl) {
  return createElement("a", { href: new URL(location.hash, apiUrl) }, apiUrl);
}

function listNodeOrigins() {
  return (lastCluster?.nodes ?? []).map((node) => node.api_url).filter(isHttpUrl).map((url) => new URL(url).origin);
}

function moveToNode(apiUrl) {
  location.replace(new URL(MOVED_QUERY + location.hash, apiUrl));
}

// The API refuses other origins, so the icon shows which node responds. That node's page then follows the leader.
function moveToRespondingNode() {
  outageStartTime ??= performance.now();
  const origins = listNodeOrigins();
  if (performance.now() - outageStartTime < FAILOVER_DELAY_MS || !origins.includes(location.origin)) return;
  const otherOrigins = origins.filter((origin) => origin !== location.origin);
  if (otherOrigins.length === 0) return;
  const origin = otherOrigins[refreshCount % otherOrigins.length];
  createElement("img", { src: `${origin}/icon.svg?${Date.now()}` })
    .addEventListener("load", () => outageStartTime !== null && moveToNode(origin));
}

function followLeader(leaderUrl, storeError) {
  if (!isHttpUrl(leaderUrl)) {
    markFiguresStale("This node is not connected to a leader at the moment.", storeError ? ` Its last error of the store: ${storeError}.` : "");
    return moveToRespondingNode();
  }
  markFiguresStale("This node does not lead the cluster. The leader's page is at ", createPageLink(leaderUrl), ".");
  // Behind a forwarded port or a proxy, the leader's own host may be unreachable.
  const url = new URL(leaderUrl);
  const isReachable = hasMoved || url.hostname === location.hostname || listNodeOrigins().includes(location.origin);
  if (isReachable && url.origin !== location.origin) moveToNode(url);
}

function showUnreachableNode(error) {
  const links = listNodeOrigins().filter((origin) => origin !== location.origin).slice(0, MAX_NODE_LINK_COUNT)
    .flatMap((origin, index) => [index === 0 ? " Other nodes: " : ", ", createPageLink(origin)]);
  markFiguresStale(`Cannot read the status from this node (${error.message}). Retrying.`, ...links, links.length ? "." : "");
  moveToRespondingNode();
}

function showSections(visibilityById) {
  for (const [id, isVisible] of Object.entries(visibilityById)) getElement(id).hidden = !isVisible;
}

function hideJobSections() {
  showSections({ "no-jobs": false, "unknown-job": false, job: false, "graph-card": false, "checkpoint-card": false, "query-card": false });
}

function renderView({ node, cluster, job, history, plan }) {
  showSections({ login: false });
  if (!cluster) return followLeader(node.is_member ? node.leader_url : "", node.store_error);
  showConnectionProblem();
  lastUpdateTime = history?.time ?? Date.now();
  lastCluster = cluster;
  outageStartTime = null;
  document.body.classList.remove("stale");
  // The page stays with this job when its state changes.
  if (job && !location.hash) window.history.replaceState(null, "", `#${job.name}`);
  renderedHash = location.hash;
  updateChildren("unknown-job", `No such job: the cluster has no job '${location.hash.slice(1)}'.`);
  updateChildren("failed-jobs", ...cluster.jobs.filter((other) => other !== job && other.state === "failed").map(({ name }) =>
    createElement("p", { class: "banner error" }, "Job ", createElement("a", { href: `#${name}` }, name), " has failed.")));
  showSections({ "no-jobs": !job && !location.hash, "unknown-job": !job && location.hash, "failed-jobs": true });
  showSections({ job, details: true, "graph-card": plan?.steps.length, "checkpoint-card": job, "query-card": job?.queries });
  document.title = job ? `${job.name}: ${getJobCondition(job)} · Lockstep` : "Lockstep";
  renderJobLinks(cluster.jobs, getJobCondition);
  updateChildren("cluster-summary",
    `${formatQuantity(cluster.nodes.length, "node")} · version ${node.version} · updated ${formatTimeOfDay(lastUpdateTime)} UTC`);
  renderNodes(cluster);
  if (!job) return;
  renderSummary(job, history);
  renderCheckpoints(history.checkpoints);
  renderQueries(job);
  renderGraph(plan.key, plan.steps);
  // The legends show the last sample, and a job without an attempt has no current values.
  const lastSample = history.samples.at(-1);
  renderCharts(job.attempt || !lastSample ? history.samples : [...history.samples, { time: lastSample.time + 1 }]);
}

function showLogin() {
  hideJobSections();
  showSections({ login: true, "login-reason": hasMoved, "failed-jobs": false, details: false });
  showConnectionProblem(...(sessionStorage.getItem(TOKEN_KEY) ? ["The cluster refused that token."] : []));
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("token").focus();
}

// A later call supersedes one that is still waiting for a response.
async function refreshPage() {
  clearTimeout(pollTimer);
  const refreshNumber = ++refreshCount;
  if (location.hash !== renderedHash) hideJobSections();
  const slowResponseTimer = setTimeout(() => {
    if (refreshNumber !== refreshCount || !getElement("connection").hidden) return;
    outageStartTime ??= performance.now();
    markFiguresStale("This node is slow to respond.");
  }, SLOW_RESPONSE_MS);
  try {
    const view = await fetchView().finally(() => clearTimeout(slowResponseTimer));
    if (refreshNumber !== refreshCount) return;
    renderView(view);
  } catch (error) {
    if (refreshNumber !== refreshCount) return;
    if (error instanceof UnauthorizedError) return showLogin();
    showUnreachableNode(error);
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
if (hasMoved) window.history.replaceState(null, "", location.pathname + location.hash);
addEventListener("hashchange", refreshPage);
initializeCharts();
initializeQueries();
refreshPage();
