// Draws the volumes, or one directory of usage.json, as a treemap. A click descends. It uses the helpers of page.js.
"use strict";

const TREEMAP_ASPECT_RATIO = 4;
const TREEMAP_COLORS = ["blue", "violet", "green", "orange"];
const USAGE_REFRESH_INTERVAL_MS = 5000;

// `path` has the volume's root and the directories below it that the reader has opened.
const treemap = {volumes: [], path: [], requestCount: 0, timer: undefined};

// Returns a rectangle for each of `items`, which descend in size: splits the longer side where the bytes are halved.
function layOutRectangles(items, x, y, width, height) {
  if (items.length <= 1) return items.map((item) => ({item, x, y, width, height}));
  const totalBytes = items.reduce((sum, item) => sum + item.bytes, 0);
  let count = 1;
  let bytes = items[0].bytes;
  for (; count < items.length - 1 && bytes + items[count].bytes / 2 < totalBytes / 2; ++count) bytes += items[count].bytes;
  const [head, tail, fraction] = [items.slice(0, count), items.slice(count), bytes / totalBytes];
  if (width * TREEMAP_ASPECT_RATIO >= height) {
    return [...layOutRectangles(head, x, y, width * fraction, height),
            ...layOutRectangles(tail, x + width * fraction, y, width * (1 - fraction), height)];
  }
  return [...layOutRectangles(head, x, y, width, height * fraction),
          ...layOutRectangles(tail, x, y + height * fraction, width, height * (1 - fraction))];
}

function describeUsage(item) {
  const size = formatBytes(item.bytes) + (item.quota_bytes ? ` of ${formatBytes(item.quota_bytes)}` : "");
  return item.files === undefined ? size : `${size} · ${formatCount(item.files)} ${item.files === 1 ? "file" : "files"}`;
}

// An item without a `directory` cannot be opened.
function createRectangle({item, x, y, width, height}, index) {
  const isFull = item.quota_bytes && item.bytes >= 0.95 * item.quota_bytes;
  const color = isFull ? "red" : item.directory ? TREEMAP_COLORS[index % TREEMAP_COLORS.length] : "gray";
  const element = createElement(item.directory ? "button" : "div", `rectangle ${color}`,
      createElement("strong", "", item.name), createElement("span", "", describeUsage(item)));
  element.title = `${item.name}: ${describeUsage(item)}`;
  Object.assign(element.style, {left: `${x}%`, top: `${y}%`, width: `${width}%`, height: `${height}%`});
  if (item.directory) {
    element.dataset.directory = item.directory;
    element.onclick = () => openTreemapPath([...treemap.path, {name: item.name, directory: item.directory}]);
  }
  return element;
}

function renderTreemap(items, note) {
  const visibleItems = items.filter((item) => item.bytes > 0).sort((left, right) => right.bytes - left.bytes);
  const rectangles = layOutRectangles(visibleItems, 0, 0, 100, 100).map(createRectangle);
  replaceContent("treemap", ...rectangles.length ? [createElement("div", "treemap", ...rectangles)] : [], createNote(note));
}

function renderVolumeTreemap(volumes = treemap.volumes) {
  treemap.volumes = volumes;
  if (treemap.path.length) return;
  const items = volumes.filter((volume) => !volume.deletion_time).map((volume) => ({
    name: volume.name, bytes: volume.used_bytes, quota_bytes: volume.quota_bytes, directory: volume.size_bytes ? 0 : 1,
  }));
  renderTreemap(items, items.some((item) => item.bytes) ? "Select a volume to see its directories." : "No volume has data.");
}

function renderDirectoryTreemap(usage) {
  const subtractChildren = (key) => usage.children.reduce((rest, child) => rest - child[key], usage[key]);
  const rest = {name: usage.has_more_children ? "(files and other directories)" : "(files)",
                bytes: subtractChildren("bytes"), files: subtractChildren("files")};
  renderTreemap([...usage.children, rest],
                describeUsage(usage) + (usage.is_counting ? " so far: the volume is still being counted" : ""));
}

async function refreshDirectoryTreemap() {
  const requestNumber = treemap.requestCount;
  const parameters = new URLSearchParams({volume: treemap.path[0].name, directory: treemap.path.at(-1).directory,
                                          token: getToken()});
  try {
    const response = await fetch(`usage.json?${parameters}`, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    const text = await response.text();
    if (!response.ok) throw new Error(text.trim());
    if (requestNumber === treemap.requestCount) renderDirectoryTreemap(JSON.parse(text));
  } catch (error) {
    if (requestNumber === treemap.requestCount) renderTreemap([], `Unknown: ${error.message}`);
  }
  if (requestNumber === treemap.requestCount) treemap.timer = setTimeout(refreshDirectoryTreemap, USAGE_REFRESH_INTERVAL_MS);
}

function openTreemapPath(path) {
  treemap.path = path;
  ++treemap.requestCount;
  clearTimeout(treemap.timer);
  getSelection().removeAllRanges();
  const links = ["All volumes", ...path.map((entry) => entry.name)].map((name, depth) =>
    Object.assign(createElement("button", "link", name), {onclick: () => openTreemapPath(path.slice(0, depth))}));
  document.getElementById("treemap-path").replaceChildren(...links.flatMap((link) => [" / ", link]).slice(1));
  if (path.length) refreshDirectoryTreemap(); else renderVolumeTreemap();
}
