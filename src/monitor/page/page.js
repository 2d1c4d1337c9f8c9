// Renders state.json. Text enters the page only as text nodes, never as markup.
"use strict";

// The token is in the fragment of the page's address, which the browser sends to no server.
const getToken = () => new URLSearchParams(location.hash.slice(1)).get("token") ?? "";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const CHART = {width: 400, height: 130, left: 58, top: 6, bottom: 112, minimumSeconds: 60};
const ROLE_TITLES = {meta: "Meta", store: "Stores", gateway: "Gateways", site: "Sites"};
// The title and the color of each severity.
const SEVERITIES = {
  "data at risk": ["Data at risk", "red"], "unavailable": ["Unavailable", "red"], "degraded": ["Degraded", "orange"],
  "notice": ["Notice", "blue"],
};
// Tiles appear in this order of colors.
const TILE_ORDER = ["red", "orange", "blue", "gray", "green"];
const MAX_EXPANDED_NODE_COUNT = 24;
const MAX_SITE_TILE_COUNT = 12;

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= 999.5 && index < units.length - 1; ++index) value /= base;
  return `${Number(value.toPrecision(3))}${units[index]}`;
}

const formatCount = (count) => formatScaled(Math.round(count), 1000, ["", "k", "M", "G"]);
const formatBytes = (bytes) => formatScaled(bytes, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const formatByteRate = (bytes) => `${formatBytes(bytes)}/s`;
const formatLatency = (milliseconds) => formatScaled(milliseconds * 1000, 1000, [" µs", " ms", " s"]);
const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], {hourCycle: "h23"});
const formatPlural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
const getRequestRate = (load) => load.reads_per_second + load.writes_per_second + load.metadata_requests_per_second;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Content with selected text stays, so that it can be copied, and is dimmed once it is out of date.
function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  const hasChanged = !element.isEqualNode(replacement);
  const isSelected = !getSelection().isCollapsed && getSelection().getRangeAt(0).intersectsNode(element);
  element.classList.toggle("paused", hasChanged && isSelected);
  if (hasChanged && !isSelected) element.replaceChildren(...replacement.childNodes);
}

const createNote = (text) => createElement("p", "muted", text);
const getTileRank = (tile) => TILE_ORDER.findIndex((color) => tile.classList.contains(color));
const sortTiles = (tiles) => tiles.sort((left, right) => getTileRank(left) - getTileRank(right));

function createTable(titles, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", titles), ...rows.map((row) => createRow("td", row)));
}

// `segments` are pairs of a color and a fraction.
function createBar(...segments) {
  return createElement("div", "bar", ...segments.map(([color, fraction]) => {
    const segment = createElement("div", color);
    segment.style.width = `${100 * (fraction || 0)}%`;
    return segment;
  }));
}

function createTile(color, name, detail, fraction) {
  const tile = createElement("div", `tile ${color}`, createElement("div", "dot", name));
  if (fraction !== undefined) tile.append(createBar([color, fraction]));
  tile.append(createElement("div", "muted", detail));
  return tile;
}

// The lowest round number, in units of a power of `base`, that is at least `value`.
function roundUpAxis(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  return unit * [1, 2, 4, 6, 10, 20, 40, 60, 100, 200, 400, 600, base].find((step) => step * unit >= value);
}

// `series` are triples of a label, a key of the history points and a color.
function renderChart(id, history, series, formatValue, base) {
  const endTime = history.at(-1)?.time ?? Date.now() / 1000;
  const startTime = Math.min(history[0]?.time ?? endTime, endTime - CHART.minimumSeconds);
  const values = history.flatMap((point) => series.map(([, key]) => point[key] ?? 0));
  const maximum = roundUpAxis(Math.max(0, ...values) || 2, base);
  const getX = (time) => CHART.left + (CHART.width - CHART.left) * (time - startTime) / (endTime - startTime);
  const getY = (value) => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;

  const chart = createSvgElement("svg", {viewBox: `0 0 ${CHART.width} ${CHART.height}`, "aria-hidden": true});
  for (const value of [0, maximum / 2, maximum]) {
    chart.append(
        createSvgElement("line", {x1: CHART.left, x2: CHART.width, y1: getY(value), y2: getY(value)}),
        createSvgElement("text", {x: CHART.left - 6, y: getY(value) + 3, "text-anchor": "end"},
                         value ? formatValue(value) : "0"));
  }
  for (const [time, anchor] of [[startTime, "start"], [(startTime + endTime) / 2, "middle"], [endTime, "end"]]) {
    chart.append(createSvgElement("text", {x: getX(time), y: CHART.height - 3, "text-anchor": anchor}, formatTime(time)));
  }
  const legend = createElement("div", "legend");
  for (const [label, key, color] of series) {
    // A line is interrupted while no server answers, and a latency's also while there is no such request.
    const commands = history.map((point, index) => (point[key] ?? null) === null ? "" :
        `${(history[index - 1]?.[key] ?? null) === null ? "M" : "L"}${getX(point.time)},${getY(point[key])}h0`);
    chart.append(createSvgElement("path", {class: color, d: commands.join("")}));
    const latest = history.at(-1)?.[key] ?? null;
    legend.append(createElement("div", color, createElement("span", "dot muted", label),
                                createElement("strong", "", latest === null ? "–" : formatValue(latest))));
  }
  replaceContent(id, legend, chart);
}

function renderCharts(history) {
  renderChart("request-chart", history, [
    ["Reads", "reads_per_second", "blue"], ["Writes", "writes_per_second", "orange"],
    ["Metadata", "metadata_requests_per_second", "violet"], ["Errors", "errors_per_second", "red"],
  ], formatCount, 1000);
  renderChart("throughput-chart", history, [
    ["Read", "read_bytes_per_second", "blue"], ["Written", "written_bytes_per_second", "orange"],
  ], formatByteRate, 1024);
  renderChart("latency-chart", history, [
    ["Read p50", "read_p50_ms", "green"], ["Read p99", "read_p99_ms", "blue"],
    ["Write p50", "write_p50_ms", "violet"], ["Write p99", "write_p99_ms", "orange"],
  ], formatLatency, 1000);
}

function createSiteTile(site) {
  if (!site.live) return createTile("red", site.name, "down", 0);
  const fraction = site.staged_bytes / site.total_bytes;
  if (site.problem) return createTile("red", site.name, site.problem, fraction);
  const progress = `${Math.floor(100 * fraction)}% of ${formatBytes(site.total_bytes)}`;
  return createTile("blue", site.name, site.total_bytes ? progress : "waiting", fraction);
}

function createRelease(channel, release) {
  const stagedCount = release.sites.filter((site) => site.staged).length;
  const details = [`on ${stagedCount} of ${formatPlural(release.sites.length, "site")}`,
                 `used by ${formatPlural(release.host_count, "host")}`,
                 `created ${new Date(release.creation_time * 1000).toLocaleString([], {hourCycle: "h23"})}`];
  const element = createElement("div", "release", createElement("div", "release-title",
      createElement("strong", "", `${channel.name} #${release.number}`),
      createElement("span", `badge ${release.state === "current" ? "green" : "blue"}`, release.state),
      createElement("span", "muted", details.join(" · "))));
  const tiles = sortTiles(release.sites.filter((site) => !site.staged).map(createSiteTile));
  element.append(createElement("div", "tiles", ...tiles.splice(0, MAX_SITE_TILE_COUNT)));
  if (tiles.length) element.append(createNote(`and ${formatPlural(tiles.length, "more site")}`));
  return element;
}

function createOlderRelease(channel, release) {
  const unnamedCount = release.host_count - release.host_names.length;
  return createElement("div", "release release-title",
      createElement("strong", "", `${channel.name} #${release.number}`), createElement("span", "badge orange", "older"),
      createElement("span", "muted", `still used by ${release.host_names.join(", ")}` +
                    (unnamedCount ? ` and ${formatPlural(unnamedCount, "more host")}` : "")));
}

function renderReleases(channels) {
  const releases = channels.flatMap((channel) => [
    ...channel.older_releases.map((release) => createOlderRelease(channel, release)),
    ...channel.releases.map((release) => createRelease(channel, release)),
  ].reverse());
  replaceContent("releases", ...releases.length ? releases : [createNote("No release is published.")]);
}

function renderVolumeSpace(volumes) {
  const rows = [...volumes].sort((left, right) => right.used_bytes - left.used_bytes).map((volume) => {
    const name = volume.deletion_time ? `${volume.name} (deleted)` : volume.name;
    if (volume.used_bytes === null) return [name, "unknown", "unknown", "unknown"];
    const limit = volume.quota_bytes || volume.size_bytes;
    const deletedSnapshots = volume.deleted_snapshot_count ? ` (${volume.deleted_snapshot_count} deleted)` : "";
    return [name, formatBytes(volume.used_bytes), formatBytes(volume.snapshot_bytes) + deletedSnapshots,
            limit ? formatBytes(limit) : "none"];
  });
  replaceContent("volume-space",
      rows.length ? createTable(["Name", "Used", "Snapshots", "Quota or size"], rows) : createNote("No volume exists."));
}

function renderStorage(status) {
  const usedFraction = status.used_bytes / status.capacity_bytes;
  const isFull = status.findings.some((finding) => finding.kind === "stores_full");
  replaceContent("capacity", createBar([isFull ? "red" : "blue", usedFraction]), createElement("p", "",
      `${formatBytes(status.used_bytes)} of ${formatBytes(status.capacity_bytes)} used, with all copies. `,
      `There is room for ${formatBytes(status.available_bytes)} of new data.`));
  const total = status.placement_group_count;
  const degradedCount = status.degraded_placement_group_count;
  const changingCount = status.changing_placement_group_count;
  const summary = degradedCount + changingCount === 0 ? `All ${total} placement groups have all their stores.` :
      `Of ${total} placement groups, ${degradedCount} have a store that is down, and ${changingCount} are being copied.`;
  const completeFraction = Math.max(0, 1 - (degradedCount + changingCount) / total);
  replaceContent("repair",
      createBar(["green", completeFraction], ["orange", changingCount / total], ["red", degradedCount / total]),
      createElement("p", "", summary));
}

function createNodeTile(node, state) {
  const load = state.load.servers.find((server) => server.name === node.name);
  if (state.catalog_error) return createTile(load ? "green" : "gray", node.name, load ? "answers" : "unknown");
  if (node.state === "down") return createTile("red", node.name, "down");
  const color = node.problems.length || node.state !== "up" ? "orange" : "green";
  const ledCount = state.status.groups.filter((group) => group.leader === node.name).length;
  let detail = load ? `${formatCount(getRequestRate(load))} requests/s` : "up";
  if (node.role === "meta") detail = `leads ${formatPlural(ledCount, "group")}`;
  if (node.role === "store") detail = `${formatBytes(node.used_bytes)} used`;
  const usedFraction = node.role === "store" ? node.used_bytes / node.capacity_bytes : undefined;
  return createTile(color, node.name, node.problems[0] ?? (node.state === "up" ? detail : node.state), usedFraction);
}

// The elements outlive refreshes, so that the reader's choice to expand a role does too.
function createRole(role, isExpanded) {
  const createPart = (tag, className, name) => Object.assign(createElement(tag, className), {id: `${role}-${name}`});
  const details = createElement("details", "", createPart("summary", "", "summary"), createPart("div", "tiles", "others"));
  details.open = isExpanded;
  return createElement("div", "role", createElement("div", "", ROLE_TITLES[role]),
                       createElement("div", "", createPart("div", "tiles", "failed"), details));
}

function renderNodes(state) {
  const nodes = state.status.nodes;
  const roles = Object.keys(ROLE_TITLES);
  if (!nodes.length) return replaceContent("nodes", createNote("Unknown."));
  if (!document.querySelector(".role")) {
    const isExpanded = nodes.length <= MAX_EXPANDED_NODE_COUNT;
    document.getElementById("nodes").replaceChildren(...roles.map((role) => createRole(role, isExpanded)));
  }
  for (const role of roles) {
    const tiles = sortTiles(nodes.filter((node) => node.role === role).map((node) => createNodeTile(node, state)));
    const countTiles = (selector) => tiles.filter((tile) => tile.matches(selector)).length;
    const unknownCount = countTiles(".gray");
    replaceContent(`${role}-summary`, unknownCount ? `${unknownCount} of ${tiles.length} unknown` :
                                                     `${countTiles(".green")} of ${tiles.length} healthy`);
    replaceContent(`${role}-failed`, ...tiles.splice(0, countTiles(".red, .orange")));
    replaceContent(`${role}-others`, ...tiles);
  }
}

function renderLoadTable(id, rows, state) {
  if (!rows.length) return replaceContent(id, createNote(state.load.servers.length ? "No requests." : "Unknown."));
  replaceContent(id, createTable(["Name", "Requests/s", "Read/s", "Written/s"], rows.map((row) => [
    row.name, formatCount(getRequestRate(row)), formatBytes(row.read_bytes_per_second),
    formatBytes(row.written_bytes_per_second),
  ])));
}

// `findings` are ordered worst first.
function renderVerdict(title, color, findings) {
  Object.assign(document.getElementById("verdict"), {textContent: title, className: color});
  document.getElementById("problems").className = `full ${color}`;
  replaceContent("problems", ...findings.map(({severity, description}) => {
    const [label, labelColor] = SEVERITIES[severity] ?? [title, color];
    return createElement("li", "", createElement("strong", labelColor, `${label}: `), description);
  }));
  document.querySelector("main").classList.toggle("stale", title === "Disconnected");
}

function renderState(state) {
  const {healthy: isHealthy, findings} = state.status;
  if (state.catalog_error) {
    renderVerdict(...SEVERITIES.unavailable, [{
      description: `the catalog does not answer (${state.catalog_error}); \`rowan status\` names the meta servers to start`,
    }]);
    for (const id of ["releases", "capacity", "repair", "volume-space"]) replaceContent(id, createNote("Unknown."));
  } else if (state.electing) {
    renderVerdict("Electing a leader", "gray",
                  [{description: "the catalog or a shard has lost its leader, and normally has a new one within seconds"}]);
  } else {
    const healthyVerdict = findings.length ? ["Needs attention", "blue"] : ["Healthy", "green"];
    renderVerdict(...isHealthy ? healthyVerdict : SEVERITIES[findings[0].severity], findings);
  }
  if (!state.catalog_error) {
    renderReleases(state.channels);
    renderStorage(state.status);
    renderVolumeSpace(state.volumes);
    renderVolumeTreemap(state.volumes);
  }
  replaceContent("update-time", `Version ${state.version} · updated ${formatTime(state.time)}`);
  renderCharts(state.history);
  renderNodes(state);
  renderLoadTable("volumes-by-bytes", state.volumes_by_bytes, state);
  for (const id of ["volumes", "clients", "hosts", "users"]) renderLoadTable(id, state.load[id], state);
}

async function refreshPage() {
  try {
    const response = await fetch(`state.json?${new URLSearchParams({token: getToken()})}`,
                                 {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    renderState(await response.json());
  } catch (error) {
    renderVerdict("Disconnected", "gray",
                  [{description: `cannot update the page (${error.message}). Is \`rowan dashboard\` running?`}]);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
