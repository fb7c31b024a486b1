// Renders status.json, which StatusJson writes. Text enters the document only as text nodes.

const REFRESH_INTERVAL_MILLIS = 2000;
const FETCH_TIMEOUT_MILLIS = 10000;
const LAG_WARNING_ENTRY_COUNT = 5000;
const LISTED_MOVE_COUNT = 7;
const SPARSE_MAP_SHARD_COUNT = 64;
const ROLE_NAMES = { primary: "primary", syncFollower: "sync", asyncFollower: "async", none: "none" };
const COUNT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const createSpan = (className, text) => createElement("span", { class: className }, text);
const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    createRow("th", headings),
    rows.map((cells) => createRow("td", cells)),
  );
}

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const getLoad = (shard) => shard.readsPerSecond + shard.writesPerSecond;
const isRunningMove = (move) => move.phase !== "completed" && move.phase !== "aborted";
const getGroupSeverity = (group) => (group.healthy ? "success" : group.serving ? "warning" : "error");
const formatCount = (count) => COUNT_FORMAT.format(Math.round(count));
const formatMillis = (millis) =>
  millis < 1000 ? `${Number(millis.toFixed(1))} ms` : `${(millis / 1000).toFixed(1)} s`;

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

const describeLag = (node) =>
  `${node.id} lags by ${formatCount(node.lagEntries)} entries, and has ${formatCount(node.unappliedEntries)} unapplied`;

function renderHealth(severity, text) {
  Object.assign(document.getElementById("health"), { className: `badge ${severity}`, textContent: text });
  document.title = `Shardgate: ${text}`;
}

function renderSummary(status) {
  const { clusterId, coordinator, groups, nodes, shards, moves, ready, problems, routers, coordinators } = status;
  const formatRunning = (processes) => `${processes.filter((item) => item.running).length} / ${processes.length}`;
  const unhealthyGroups = groups.filter((group) => !group.healthy);
  const unservedCount = shards.filter((shard) => !shard.served).length;
  if (shards.length === 0) {
    renderHealth("warning", "Not initialized");
  } else if (!ready) {
    renderHealth("error", `${unservedCount} of ${shards.length} shards not served`);
  } else if (unhealthyGroups.length > 0) {
    renderHealth("warning", `${unhealthyGroups.length} of ${groups.length} groups degraded`);
  } else if (problems.length > 0) {
    renderHealth("warning", problems.length === 1 ? "1 problem" : `${problems.length} problems`);
  } else {
    renderHealth("success", "Healthy");
  }
  const time = new Date().toLocaleTimeString("en-GB");
  setContent("identity", `Cluster ${clusterId} · elected coordinator ${coordinator} · updated ${time}`);
  const totals = {
    "Healthy groups": `${groups.length - unhealthyGroups.length} / ${groups.length}`,
    "Served shards": `${shards.length - unservedCount} / ${shards.length}`,
    Coordinators: formatRunning(coordinators),
    Routers: formatRunning(routers),
    "Reads/s": formatCount(sumValues(shards, (shard) => shard.readsPerSecond)),
    "Writes/s": formatCount(sumValues(shards, (shard) => shard.writesPerSecond)),
    "Data, one replica": formatBytes(sumValues(shards, (shard) => shard.sizeBytes)),
    "Running moves": moves.filter(isRunningMove).length,
  };
  setContent(
    "totals",
    Object.entries(totals).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
  const createProblem = (severity, text) => createElement("li", { class: severity }, text);
  setContent(
    "problems",
    problems.map((problem) => createProblem(ready ? "warning" : "error", problem)),
    nodes
      .filter((node) => node.running && Math.max(node.lagEntries, node.unappliedEntries) >= LAG_WARNING_ENTRY_COUNT)
      .map((node) => createProblem("warning", `Group ${node.group}: ${describeLag(node)}`)),
    nodes
      .filter((node) => node.problem || (node.group < 0 && node.running))
      .map((node) => createProblem(node.problem ? "error" : "muted", `${node.id}: ${node.problem || "in no group"}`)),
  );
}

function renderLoadMap({ groups, shards, moves }) {
  const maximumLoad = Math.max(1, ...shards.map(getLoad));
  const movingShardIds = new Set(moves.filter(isRunningMove).map((move) => move.shard));
  const createCell = (shard) => {
    // The square root keeps the other shards distinguishable beside one hot shard.
    const intensity = Math.sqrt(getLoad(shard) / maximumLoad);
    const title = [
      `Shard ${shard.id}: pool ${shard.pool}, slots ${shard.firstSlot}-${shard.lastSlot}, generation ${shard.generation}`,
      `${formatCount(shard.readsPerSecond)} reads/s, ${formatCount(shard.writesPerSecond)} writes/s`,
      formatBytes(shard.sizeBytes),
    ].join("\n");
    const cell = createElement("div", { class: "shard", title, style: `--load: ${100 * intensity}%` }, shard.id);
    cell.classList.toggle("high-load", intensity > 0.6);
    cell.classList.toggle("moving", movingShardIds.has(shard.id));
    cell.classList.toggle("unserved", !shard.served);
    return cell;
  };
  const shardsByGroup = new Map([
    ...groups.map((group) => [group.id, []]),
    ...Map.groupBy(shards, (shard) => shard.group),
  ]);
  const blocks = [...shardsByGroup].map(([groupId, ownedShards]) => {
    const columnCount = Math.max(4, Math.ceil(ownedShards.length / 2));
    const name = groupId < 0 ? "No owner" : `Group ${groupId}`;
    return createElement(
      "div",
      { style: `--columns: ${Math.min(columnCount, 8)}` },
      createElement("h3", {}, name, createSpan("muted", formatCount(sumValues(ownedShards, getLoad)))),
      createElement("div", { class: "shards" }, ownedShards.map(createCell)),
    );
  });
  document.getElementById("load-map").classList.toggle("sparse", shards.length <= SPARSE_MAP_SHARD_COUNT);
  setContent("load-map", blocks);
  setContent("load-maximum", formatCount(maximumLoad));
}

function describeMove(move) {
  if (!isRunningMove(move)) {
    return move.reason || `${formatBytes(move.totalBytes)} in ${formatMillis(move.durationMillis)}`;
  }
  const details = [
    move.phase === "copying"
      ? move.totalBytes > 0 && `${formatBytes(move.copiedBytes)} of ${formatBytes(move.totalBytes)}`
      : `backlog ${formatBytes(move.backlogBytes)}`,
    move.estimatedRemainingMillis >= 0 && `${formatMillis(move.estimatedRemainingMillis)} left`,
    move.throttleBytesPerSecond > 0 && `throttled to ${formatBytes(move.throttleBytesPerSecond)}/s`,
    move.reason,
  ];
  const progress = createElement("progress", { value: move.copiedBytes, max: Math.max(1, move.totalBytes) });
  return [progress, details.filter(Boolean).join(", ")];
}

function renderMoves({ moves, balancer }) {
  const runningMoves = moves.filter(isRunningMove);
  const endedMoves = moves.filter((move) => !isRunningMove(move)).reverse();
  const rows = [...runningMoves, ...endedMoves]
    .slice(0, Math.max(LISTED_MOVE_COUNT, runningMoves.length))
    .map((move) => [
      move.id,
      move.shard,
      `${move.sourceGroup} → ${move.targetGroup}`,
      createSpan({ completed: "success", aborted: "error" }[move.phase] ?? "warning", move.phase.replace("-", " ")),
      describeMove(move),
    ]);
  setContent(
    "moves",
    rows.length ? createTable(["ID", "Shard", "Groups", "Phase", "Detail"], rows) : createSpan("muted", "No moves"),
  );
  setContent(
    "balancer",
    `Balancer ${balancer.enabled ? "on" : "off"}; busiest group at ${balancer.imbalance.toFixed(2)} × the mean load`,
  );
}

function renderFreezes({ moves }) {
  const freezes = moves.flatMap((move) =>
    move.freezeMillis.map((millis) => ({ move, millis, limitMillis: move.maxFreezeMillis })),
  );
  if (freezes.length === 0) {
    setContent("freeze-summary");
    setContent("freezes", createSpan("muted", "No freezes"));
    return;
  }
  const durations = freezes.map((freeze) => freeze.millis).sort((left, right) => left - right);
  const median = durations[Math.floor(durations.length / 2)];
  setContent(
    "freeze-summary",
    `Last ${freezes.length}: median ${formatMillis(median)}, maximum ${formatMillis(durations.at(-1))}. Dashed: the limit, without the round trip.`,
  );

  const [left, right, top, bottom] = [56, 632, 10, 176];
  const largestMillis = Math.max(durations.at(-1), ...freezes.map((freeze) => freeze.limitMillis));
  const magnitude = 10 ** Math.floor(Math.log10(largestMillis / 5));
  const tickMillis = magnitude * [1, 2, 5, 10].find((factor) => 5 * factor * magnitude >= largestMillis);
  const tickCount = Math.floor(largestMillis / tickMillis) + 1;
  const getX = (index) => left + ((right - left) * index) / freezes.length;
  const getY = (millis) => bottom - ((bottom - top) * millis) / (tickCount * tickMillis);
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const gridLines = Array.from({ length: tickCount + 1 }, (_, index) => index * tickMillis).flatMap((millis) => [
    createSvgElement("line", { x1: left, x2: right, y1: getY(millis), y2: getY(millis) }),
    createLabel(left - 8, getY(millis) + 4, "end", formatMillis(millis)),
  ]);
  const limitPoints = freezes.flatMap(({ limitMillis }, index) => [
    getX(index),
    getY(limitMillis),
    getX(index + 1),
    getY(limitMillis),
  ]);
  const points = freezes.map(({ move, millis, limitMillis }, index) =>
    createSvgElement(
      "circle",
      { cx: getX(index + 0.5), cy: getY(millis), r: 3, class: millis > limitMillis && move.reason ? "warning" : "" },
      createSvgElement("title", {}, `Move ${move.id} of shard ${move.shard}: ${formatMillis(millis)}`),
    ),
  );
  setContent(
    "freezes",
    createSvgElement(
      "svg",
      { viewBox: "0 0 640 196", role: "img", "aria-label": "Duration of each recent freeze" },
      gridLines,
      createSvgElement("polyline", { class: "limit", points: limitPoints.join(" ") }),
      points,
      createLabel(left, bottom + 17, "start", `move ${freezes[0].move.id}`),
      createLabel(right, bottom + 17, "end", `move ${freezes.at(-1).move.id}`),
    ),
  );
}

function describeMember(node) {
  const createCount = (count) => createSpan(count >= LAG_WARNING_ENTRY_COUNT ? "warning" : "", formatCount(count));
  const name = createElement("span", { title: node.address }, node.id);
  const role = createElement(node.role === "primary" ? "b" : "span", {}, ROLE_NAMES[node.role]);
  if (!node.running) {
    return [name, role, "", createSpan("error", "down")];
  }
  const unapplied = node.verified ? createCount(node.unappliedEntries) : createSpan("warning", "unverified");
  return [name, role, createCount(node.lagEntries), unapplied];
}

function renderGroups({ groups, nodes }) {
  const nodesByGroup = Map.groupBy(nodes, (node) => node.group);
  const cards = groups.map((group) => {
    const state = group.healthy ? "healthy" : group.serving ? "degraded" : "no primary";
    const details = `term ${group.term}, ${group.shardCount} shards${group.draining ? ", draining" : ""}`;
    return createElement(
      "div",
      { class: `group ${getGroupSeverity(group)}` },
      createElement("h3", {}, `Group ${group.id}: ${state}`, createSpan("muted", details)),
      createTable(["Node", "Role", "Lag", "Unapplied"], (nodesByGroup.get(group.id) ?? []).map(describeMember)),
    );
  });
  setContent("groups", cards);
}

async function refreshPage() {
  const failure = document.getElementById("failure");
  try {
    // fetch refuses a URL with credentials, which a relative one would inherit from the page.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    const status = await response.json();
    for (const render of [renderSummary, renderLoadMap, renderMoves, renderFreezes, renderGroups]) {
      render(status);
    }
    failure.hidden = true;
  } catch (error) {
    renderHealth("error", "Status unavailable");
    failure.textContent = `The status cannot be refreshed: ${error.message}`;
    failure.hidden = false;
  }
  document.querySelector("main").classList.toggle("stale", !failure.hidden);
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
