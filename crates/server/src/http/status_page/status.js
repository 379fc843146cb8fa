// Polls /v1/status and /metrics. Data reaches the page only as text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const RATE_SAMPLE_COUNT = 6;
const INDEX_PAGE_LENGTH = 100;
const UNREACHABLE_AGE_MS = 3000;
const LAGGING_MS = 1000;
const TIMESTAMP_COUNTER_BITS = 20n;
const PROGRESS_UNITS = { loading: "bytes", transfer: "bytes", replay: "log entries", indexing: "rows" };

class AuthenticationError extends Error {}

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const metricSamples = [];
// Kept only in memory, so that it ends with the page.
let apiKey = "";
let indexOffset = 0;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function formatDuration(milliseconds) {
  if (milliseconds === null) return "–";
  if (milliseconds >= 1000) return `${(milliseconds / 1000).toFixed(1)} s`;
  return `${Number(milliseconds.toPrecision(2))} ms`;
}

function computeLagMs(newestTimestamp, watermark) {
  if (watermark === "0") return null;
  const difference = BigInt(newestTimestamp) - BigInt(watermark);
  return Math.max(0, Number(difference >> TIMESTAMP_COUNTER_BITS));
}

async function fetchResource(path) {
  const response = await fetch(path, {
    headers: apiKey ? { Authorization: `Bearer ${apiKey}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) throw new AuthenticationError();
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response;
}

function classifyMember(member, status) {
  // Log nodes report only to each other.
  if (status.role === "index") return ["unknown", "no report"];
  if (member.report_age_ms === null || member.report_age_ms > UNREACHABLE_AGE_MS) {
    return ["failure", "unreachable"];
  }
  if (!member.is_voter) return ["warning", "recovering"];
  if (!member.is_ready) return ["warning", "not ready"];
  if (status.unavailable_shards.length) return ["warning", "cannot search"];
  return member.lag_ms > LAGGING_MS ? ["warning", "lagging"] : ["ready", "ready"];
}

function createReplicaCard(member, status) {
  const [severity, state] = classifyMember(member, status);
  const name = createElement("strong", "", member.node_id);
  if (member.node_id === status.leader_id) name.append(createElement("span", "leader", "leader"));
  const load = `lag ${formatDuration(member.lag_ms)} · ${formatCount(member.reads_per_second)} reads/s`;
  return createElement(
    "div",
    `replica ${severity}`,
    name,
    createElement("span", "state", state),
    createElement("small", "", member.url),
    createElement("small", "", ["failure", "unknown"].includes(severity) ? "" : load),
  );
}

function createIndexNodeCard(node) {
  return createElement(
    "div",
    `replica ${node.is_ready ? "ready" : "failure"}`,
    createElement("strong", "", node.node_id),
    createElement("span", "state", node.is_ready ? "ready" : "not serving"),
    createElement("small", "", node.url),
    createElement("small", "", `index node of r${node.replica}`),
  );
}

function renderReplicas(status) {
  const zones = [...new Set([...status.members, ...status.index_nodes].map((node) => node.zone))].sort();
  const createColumn = (zone) => {
    const members = status.members.filter((member) => member.zone === zone);
    const cards = members.map((member) => createReplicaCard(member, status));
    cards.push(...status.index_nodes.filter((node) => node.zone === zone).map(createIndexNodeCard));
    return createElement("div", "", createElement("h3", "", `Zone ${zone}`), ...cards);
  };
  getElement("zones").replaceChildren(...zones.map(createColumn));
}

function renderCatchUp(progress) {
  getElement("catch-up").hidden = !progress;
  if (!progress) return;
  getElement("catch-up-bar").value = progress.completed / Math.max(progress.total, 1);
  const counts = `${formatCount(progress.completed)} of ${formatCount(progress.total)}`;
  const unit = PROGRESS_UNITS[progress.phase] ?? "";
  const remaining = progress.remaining_ms ? `, ${formatDuration(progress.remaining_ms)} left` : "";
  getElement("catch-up-text").textContent = `${progress.phase}: ${counts} ${unit}${remaining}`;
}

function renderIndexes(status) {
  const createRow = (cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
  const rows = status.indexes.map((index) => [
    index.collection,
    index.name,
    formatDuration(computeLagMs(status.applied_timestamp, index.watermark)),
    `${formatCount(index.backlog_rows)} rows`,
    `${(index.memory_bytes / 2 ** 20).toFixed(1)} MiB`,
    index.sampled_recall?.toFixed(3) ?? "–",
  ]);
  getElement("indexes").replaceChildren(...(rows.length ? rows : [["No collections"]]).map(createRow));
  const end = indexOffset + rows.length;
  getElement("pages").hidden = rows.length === status.index_count;
  getElement("page-range").textContent =
    `${formatCount(indexOffset + 1)} to ${formatCount(end)} of ${formatCount(status.index_count)}`;
  getElement("previous-page").disabled = indexOffset === 0;
  getElement("next-page").disabled = end >= status.index_count;
}

/** Returns the status with the current page of indexes, or with the last page if that one is gone. */
async function fetchStatus() {
  const offset = indexOffset;
  const path = `v1/status?index_offset=${offset}&index_limit=${INDEX_PAGE_LENGTH}`;
  const status = await (await fetchResource(path)).json();
  const pageCount = Math.max(1, Math.ceil(status.index_count / INDEX_PAGE_LENGTH));
  indexOffset = Math.min(indexOffset, (pageCount - 1) * INDEX_PAGE_LENGTH);
  return offset === indexOffset ? status : fetchStatus();
}

function turnPage(step) {
  indexOffset = Math.max(0, indexOffset + step * INDEX_PAGE_LENGTH);
  // The next refresh reports a failure.
  fetchStatus().then(renderIndexes, () => {});
}

function parseMetrics(text) {
  const values = new Map();
  for (const line of text.split("\n").filter((line) => line.startsWith("tidegate_"))) {
    const separator = line.lastIndexOf(" ");
    values.set(line.slice(0, separator), Number(line.slice(separator + 1)));
  }
  return values;
}

/** Returns [series, increase per second] for each series whose text contains all `fragments`. */
function computeRates(...fragments) {
  const [oldest, newest] = [metricSamples[0], metricSamples.at(-1)];
  const seconds = Math.max((newest.time - oldest.time) / 1000, Number.EPSILON);
  return [...newest.values]
    .filter(([series]) => fragments.every((fragment) => series.includes(fragment)))
    .map(([series, value]) => [series, Math.max(0, value - (oldest.values.get(series) ?? 0)) / seconds]);
}

function formatRate(...fragments) {
  const total = computeRates(...fragments).reduce((sum, [, rate]) => sum + rate, 0);
  return total > 0 && total < 10 ? total.toFixed(1) : formatCount(total);
}

/** Interpolates within a histogram bucket, as Prometheus does. */
function computeQuantileMs(operation, quantile) {
  const buckets = computeRates("request_duration_seconds_bucket", `"${operation}"`);
  const rank = quantile * buckets.at(-1)[1];
  if (rank === 0) return null;
  let [lowerBound, lowerRate] = [0, 0];
  for (const [series, rate] of buckets) {
    const upperBound = 1000 * Number(series.match(/le="([^"]+)"/)[1]);
    if (!Number.isFinite(upperBound)) break;
    if (rate >= rank) {
      return lowerBound + ((upperBound - lowerBound) * (rank - lowerRate)) / (rate - lowerRate);
    }
    [lowerBound, lowerRate] = [upperBound, rate];
  }
  return lowerBound;
}

function renderTraffic(metricsText) {
  metricSamples.push({ time: performance.now(), values: parseMetrics(metricsText) });
  if (metricSamples.length > RATE_SAMPLE_COUNT) metricSamples.shift();
  const figures = [
    ["Searches/s", formatRate("request_duration_seconds_count", '"Search"')],
    ["Search p50", formatDuration(computeQuantileMs("Search", 0.5))],
    ["Search p99", formatDuration(computeQuantileMs("Search", 0.99))],
    ["Writes/s", formatRate("request_duration_seconds_count", '"Write"')],
    ["Write p99", formatDuration(computeQuantileMs("Write", 0.99))],
    ["Waited/s", formatRate("gate_decisions_total", '"waited"')],
    ["Forwarded/s", formatRate("gate_decisions_total", '"forwarded"')],
    ["Errors/s", formatRate("request_errors_total")],
  ];
  const createFigure = ([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value));
  getElement("traffic").replaceChildren(...figures.map(createFigure));
}

function renderSummary(status) {
  const formatReadyCount = (nodes, name, isReady) =>
    nodes.length ? `${nodes.filter(isReady).length} of ${nodes.length} ${name} ready · ` : "";
  const members = status.role === "index" ? [] : status.members;
  getElement("summary").textContent =
    `${status.node_id} · ` +
    formatReadyCount(members, "replicas", (member) => classifyMember(member, status)[0] === "ready") +
    formatReadyCount(status.index_nodes, "index nodes", (node) => node.is_ready) +
    `leader ${status.leader_id ?? "unknown"} · cluster ${status.cluster_id ?? "not founded"}`;
  for (const element of document.querySelectorAll(".node-id")) element.textContent = status.node_id;
}

function describeProblems(status) {
  const shards = status.unavailable_shards;
  const problems = [
    shards.length && `Searches fail, because these shards have no ready copy: ${shards.join(", ")}.`,
    status.checksum.problem && `Checksum mismatch: ${status.checksum.problem}.`,
    status.space_alarm && `Space alarm: ${status.space_alarm}.`,
    status.recovery_cause && `${status.node_id} does not vote: ${status.recovery_cause}.`,
  ];
  return problems.filter(Boolean).join(" ");
}

function showAlert(message) {
  getElement("alert").hidden = !message;
  getElement("alert").textContent = message ?? "";
}

async function refreshPage() {
  const content = getElement("content");
  try {
    const status = await fetchStatus();
    renderIndexes(status);
    renderTraffic(await (await fetchResource("metrics?collections=false")).text());
    renderSummary(status);
    renderCatchUp(status.catch_up);
    renderReplicas(status);
    showAlert(describeProblems(status));
    content.hidden = false;
    content.classList.remove("stale");
  } catch (error) {
    content.classList.add("stale");
    if (error instanceof AuthenticationError) {
      getElement("summary").textContent = "This node requires an API key.";
      getElement("key-form").hidden = false;
      showAlert(apiKey && "The node refused that key.");
      return;
    }
    showAlert(`The node does not answer (${error.message}). Retrying.`);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("previous-page").addEventListener("click", () => turnPage(-1));
getElement("next-page").addEventListener("click", () => turnPage(1));

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  apiKey = getElement("key").value.trim();
  event.target.reset();
  event.target.hidden = true;
  refreshPage();
});

refreshPage();
