const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
/** After this long without an answer, the previous one no longer counts as current. */
const OVERDUE_TIMEOUT_MS = 3000;
const MAP_COLUMNS = 84;
const CELL_PIXELS = 20;
const CELL_GAP_PIXELS = 3;
/** The page size of the API's block maps. */
const ADDRESSES_PER_PAGE = 8;
const MAX_GATEWAY_ROWS = 200;
const MAX_TOP_ROWS = 5;
const MAX_REFUSAL_ROWS = 50;

let gateways = [];
/** The gateway that is selected while the URL names none. It is chosen once. */
let defaultGatewayName;
/** The gateway whose details are on the page. */
let displayedGatewayName;
let addressPageIndex = 0;
/** The word in the header and the alerts, from the last request for the status. */
let health = {word: "loading", messages: [], isOutdated: false};
/** Why the tables are not current. Empty if they are. */
let tablesWarning = "";

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const getUsedFraction = ({status: {blocks}}) => (blocks.total ? 1 - blocks.free / blocks.total : 0);
const parseAddress = (address) => address.split(".").reduce((value, octet) => value * 256 + Number(octet), 0);

/** Strings in `children` become text nodes, so API data is never parsed as HTML. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Changes only the nodes that differ, which preserves focus and text selection. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (existing.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(existing, [...child.childNodes]);
    } else {
      existing.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild.remove();
  }
}

function createBadge(text, isHealthy) {
  return createElement("span", {className: `badge ${isHealthy ? "healthy" : "unhealthy"}`}, text);
}

function createName(name, tag = "span", properties = {}) {
  return createElement(tag, {className: "name", ...properties}, name);
}

function createGatewayLink(name, isCurrent = false) {
  return createName(name, "a", {href: `#${name}`, ariaCurrent: isCurrent ? "true" : null});
}

function formatAge(milliseconds) {
  const [unit, unitMs] = [["d", 86400000], ["h", 3600000], ["min", 60000]].find(([, size]) => milliseconds >= size)
    ?? ["s", 1000];
  return `${Math.floor(milliseconds / unitMs)} ${unit} ago`;
}

/** `columns` maps each header to a function that returns a row's number, string or element. */
function renderTable(id, rows, columns, emptyText = "None") {
  if (rows.length === 0) {
    updateChildren(getElement(id), [createElement("tr", {}, createElement("th", {}, emptyText))]);
    return;
  }
  const createCell = (tag, value, text) => (typeof value === "number"
    ? createElement(tag, {className: "numeric"}, text ?? formatCount(value))
    : createElement(tag, {}, text ?? value));
  const headers = Object.entries(columns).map(([text, getValue]) => createCell("th", getValue(rows[0]), text));
  const cells = rows.map((row) => Object.values(columns).map((getValue) => createCell("td", getValue(row))));
  updateChildren(getElement(id), [headers, ...cells].map((row) => createElement("tr", {}, ...row)));
}

/** `rows` has an extra row if the list is cut. `warnings` say whose rows are missing or old. */
function renderTopTable(id, notesId, rows, warnings, columns, maxRowCount = MAX_TOP_ROWS) {
  renderTable(id, rows.slice(0, maxRowCount), columns, warnings.length ? "Unknown" : "None");
  getElement(notesId).textContent = [
    ...(rows.length > maxRowCount ? [`Only the first ${maxRowCount} are listed.`] : []),
    ...warnings.map((warning) => `Incomplete: ${warning}.`),
  ].join(" ");
}

function renderHealth() {
  const messages = [...health.messages, ...(tablesWarning && !health.isOutdated ? [tablesWarning] : [])];
  updateChildren(getElement("health"), [createBadge(health.word, health.word === "healthy")]);
  updateChildren(getElement("alerts"), messages.map((message) => createElement("p", {}, message)));
  document.querySelector("main").classList.toggle("disconnected", health.isOutdated || Boolean(tablesWarning));
}

function reportMissingStatus(word, reason) {
  health = {word, messages: [`The data below is out of date: ${reason}`], isOutdated: true};
  renderHealth();
}

function setTablesWarning(reason) {
  tablesWarning = reason ? `The tables below may be out of date: ${reason}` : "";
  renderHealth();
}

/** `missingNames` names the first of the `total - count` missing nodes. */
function createTile(label, count, total = undefined, missingNames = []) {
  const unnamedCount = total - count - missingNames.length;
  const names = missingNames.join(", ") + (unnamedCount > 0 ? ` and ${formatCount(unnamedCount)} more` : "");
  return createElement("div", {}, createElement("dt", {}, label),
    createElement("dd", {className: count < total ? "unhealthy" : ""},
      formatCount(count) + (total === undefined ? "" : ` / ${formatCount(total)}`)),
    ...(missingNames.length ? [createElement("dd", {className: "names unhealthy"}, `Missing: ${names}`)] : []));
}

function createUnknownTile(label) {
  return createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, "unknown"));
}

function renderSummary(status) {
  health = {
    word: status.outage ? "outage" : status.healthy && !status.staleReason ? "healthy" : "degraded",
    messages: [...status.alerts, ...status.risks ?? []].map((alert) => `${alert.name}: ${alert.message}`),
    isOutdated: false,
  };
  renderHealth();
  getElement("revision").textContent = `leader ${status.leader || "none"} · revision ` +
    `${status.revision.epoch}.${status.revision.sequence} · updated ${new Date().toLocaleTimeString()}`;
  const {controllers, borders, hosts} = status;
  const createCountTile = status.caught_up === false ? createUnknownTile : createTile;
  updateChildren(getElement("summary"), [
    createTile("Controllers connected", controllers.connected, controllers.total,
      controllers.members.filter(({connected}) => !connected).map(({name}) => name)),
    createCountTile("Borders in sync", borders.in_sync, borders.total),
    createCountTile("Hosts connected", hosts.connected, hosts.total, hosts.disconnected_names),
    createCountTile("VMs", status.vms),
    createCountTile("Leased blocks", status.blocks.leased),
    createCountTile("Revoked blocks", status.blocks.fencing + status.blocks.quarantined),
  ]);
}

function getSelectedName() {
  return location.hash.slice(1) || defaultGatewayName;
}

/** Returns undefined if there is no such gateway. */
function getSelectedGateway() {
  return gateways.find(({name}) => name === getSelectedName());
}

/** Gateways whose VMs have no pool come first, and then the fullest. */
function getUrgency(gateway) {
  return gateway.status.blocks.total === 0 && gateway.status.vms > 0 ? 2 : getUsedFraction(gateway);
}

/** Returns texts such as "2 draining", for the addresses that are not in the pool. */
function describeInactiveAddresses({status}) {
  return ["draining", "pending"]
    .map((state) => [status.addresses.filter((address) => address.state === state).length, state])
    .filter(([count]) => count > 0).map((words) => words.join(" "));
}

function createPoolCell(gateway) {
  const {addresses, blocks, oversubscribed} = gateway.status;
  const warnings = addresses.length ? describeInactiveAddresses(gateway) : ["no address"];
  if (oversubscribed && blocks.total) {
    warnings.push("oversubscribed");
  }
  const meter = createElement("meter", {value: getUsedFraction(gateway), low: 0.7, high: 0.9, optimum: 0});
  return createElement("span", {}, ...(blocks.total ? [meter] : []),
    ...warnings.flatMap((text) => [" ", createBadge(text, false)]));
}

function renderGateways() {
  const filter = getElement("filter").value.trim().toLowerCase();
  const selected = getSelectedGateway();
  const matches = gateways.filter(({name, tenant}) => `${name} ${tenant}`.toLowerCase().includes(filter));
  renderTable("gateways", matches.slice(0, MAX_GATEWAY_ROWS), {
    "Gateway": (gateway) => createGatewayLink(gateway.name, gateway === selected),
    "Tenant": (gateway) => createName(gateway.tenant),
    "VMs": (gateway) => gateway.status.vms,
    "Used": (gateway) => (gateway.status.blocks.total ? `${Math.round(100 * getUsedFraction(gateway))}%` : "-"),
    "Pool": createPoolCell,
  });
  getElement("omitted-gateways").textContent = matches.length > MAX_GATEWAY_ROWS
    ? `The fullest ${MAX_GATEWAY_ROWS} of ${formatCount(matches.length)}. Use the filter to find another.` : "";
}

/** Derives a color from the name, avoiding the red and amber of revoked blocks. */
function getHostColor(host) {
  const hash = [...host].reduce((value, character) => Math.imul(value ^ character.charCodeAt(0), 0x9e3779b1) >>> 0, 0);
  return `hsl(${140 + (hash >>> 8) % 150} 60% ${40 + (hash >>> 20) % 25}%)`;
}

function createCanvas({first_port: firstPort, block_size: blockSize, states, hosts}, caption) {
  const canvas = createElement("canvas", {
    width: MAP_COLUMNS * CELL_PIXELS,
    height: Math.ceil(states.length / MAP_COLUMNS) * CELL_PIXELS,
    role: "img",
    ariaLabel: caption,
  });
  const context = canvas.getContext("2d");
  const style = getComputedStyle(document.documentElement);
  states.forEach((state, index) => {
    context.fillStyle = state === "leased" ? getHostColor(hosts[index] ?? "") : style.getPropertyValue(`--${state}`);
    context.fillRect((index % MAP_COLUMNS) * CELL_PIXELS, Math.floor(index / MAP_COLUMNS) * CELL_PIXELS,
      CELL_PIXELS - CELL_GAP_PIXELS, CELL_PIXELS - CELL_GAP_PIXELS);
  });
  canvas.addEventListener("mousemove", ({offsetX, offsetY}) => {
    const cellWidth = canvas.clientWidth / MAP_COLUMNS;
    const index = Math.floor(offsetY / cellWidth) * MAP_COLUMNS + Math.floor(offsetX / cellWidth);
    const port = firstPort + index * blockSize;
    canvas.title = index in states ? `ports ${port}-${port + blockSize - 1}: ${states[index]} ${hosts[index] ?? ""}` : "";
  });
  return canvas;
}

/** A pending address has no `blockMap`, because its blocks are still another gateway's. */
function createAddressFigure({address, state, deadline}, blockMap) {
  const facts = Object.entries(blockMap?.blocks ?? {}).filter(([name, count]) => count > 0 || name === "leased")
    .map(([name, count]) => `${formatCount(count)} ${name}`);
  if (state === "draining") {
    facts.push(deadline ? `draining until ${deadline}` : "draining");
  } else if (state === "pending") {
    facts.push("pending until its previous gateway's blocks are free");
  }
  const caption = `${address}: ${facts.join(", ")}`;
  return createElement("figure", {}, createElement("figcaption", {}, caption),
    ...(blockMap ? [createCanvas(blockMap, caption)] : []));
}

function getVisibleAddresses(gateway) {
  return gateway.status.addresses.slice(addressPageIndex * ADDRESSES_PER_PAGE).slice(0, ADDRESSES_PER_PAGE);
}

function renderAddresses(gateway, blockMaps) {
  const addresses = gateway ? getVisibleAddresses(gateway) : [];
  const totalCount = gateway?.status.addresses.length ?? 0;
  const firstIndex = addressPageIndex * ADDRESSES_PER_PAGE;
  getElement("block-maps").replaceChildren(...addresses.map((status) =>
    createAddressFigure(status, blockMaps.find(({address}) => address === status.address))));
  getElement("address-pages").hidden = totalCount <= ADDRESSES_PER_PAGE;
  getElement("address-range").textContent =
    `Addresses ${firstIndex + 1}-${firstIndex + addresses.length} of ${totalCount}`;
  getElement("previous-addresses").disabled = addressPageIndex === 0;
  getElement("next-addresses").disabled = firstIndex + addresses.length >= totalCount;
}

function describeGateway(gateway, isKnown) {
  const name = getSelectedName();
  if (!isKnown) {
    return name ? `No data of gateway "${name}" is available now.` : "No data is available now.";
  }
  if (!gateway) {
    return name ? `Error: there is no gateway named "${name}".` : "No gateway is declared.";
  }
  return `Tenant ${gateway.tenant} · ${gateway.block_size} ports per block · floor of ` +
    `${gateway.status.floor_ports_per_vm} ports per VM`;
}

/** Each key of `flags` whose value is true becomes a badge after the name. */
function createFlaggedName(name, flags) {
  return createElement("span", {}, createName(name),
    ...Object.keys(flags).filter((text) => flags[text]).flatMap((text) => [" ", createBadge(text, false)]));
}

/** Without `isKnown`, no current answer says whether the selected gateway exists. */
function renderGatewayDetails({gateway, blockMaps = [], top, isKnown = true}) {
  const {vms = [], destinations = [], warnings = isKnown ? [] : ["no current answer"]} = top ?? {};
  displayedGatewayName = gateway?.name;
  getElement("gateway-title").textContent = gateway ? `Block map of ${gateway.name}` : "Block map";
  getElement("gateway-summary").textContent = describeGateway(gateway, isKnown);
  getElement("gateway-summary").className = !gateway && isKnown && getSelectedName() ? "unhealthy" : "secondary";
  renderAddresses(gateway, blockMaps);
  renderTopTable("top-vms", "top-vm-notes", vms, warnings, {
    "VM": (vm) => createFlaggedName(vm.name, {suspended: vm.suspended}),
    "Host": (vm) => createFlaggedName(vm.host, {stale: vm.stale}),
    "Live flows": (vm) => vm.live_flows,
    "Held": (vm) => vm.held_tuples,
    "Created": (vm) => vm.created_flows,
    "Refused": (vm) => vm.refused,
  });
  renderTopTable("destinations", "destination-notes", destinations, warnings, {
    "Destination": (row) => row.destination,
    "Protocol": (row) => row.protocol,
    "VM": (row) => createName(row.vm),
    "Ports": (row) => row.ports,
  });
}

function renderBorders(borders) {
  renderTable("borders", borders.sort((left, right) => left.name.localeCompare(right.name, "en", {numeric: true})), {
    "Border": ({name}) => createName(name),
    "State": ({status}) => createBadge(status.state === "up" && !status.forwarding ? "not forwarding" : status.state,
      status.in_sync && status.forwarding),
    "Revision": ({status}) => status.applied_sequence ?? "unknown",
    "Lag": ({status}) => status.lag ?? "unknown",
  });
}

function createReasonsCell({last_refusal: last, refusal_reasons: reasons = []}) {
  return createElement("span", {}, ...reasons.map(({reason, description, count, recent}, index) =>
    createElement(index === 0 ? "span" : "p", {className: recent ? "unhealthy" : "secondary"},
      `${reason === last.reason ? formatAge(last.age_ms) : "earlier"}, because ${description}` +
      (reasons.length > 1 ? ` (${formatCount(count)})` : ""))));
}

function renderRefusals({vms, warnings}) {
  renderTopTable("refusals", "refusal-notes", vms, warnings, {
    "VM": (vm) => createFlaggedName(vm.name, {suspended: vm.suspended, stale: vm.stale}),
    "Gateway": (vm) => createGatewayLink(vm.gateway),
    "Refused": (vm) => vm.refused,
    "Reasons": createReasonsCell,
  }, MAX_REFUSAL_ROWS);
}

/** Returns the body, with `staleReason` set if the answer may be out of date. */
async function fetchJson(path, parameters = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`,
    {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error.message);
  }
  return {...body, staleReason: response.headers.get("blocknat-stale")};
}

async function fetchAllPages(path, listKey) {
  let page = await fetchJson(path);
  const list = {items: page[listKey], staleReason: page.staleReason};
  while (page.next_page_token) {
    page = await fetchJson(path, {page_token: page.next_page_token});
    list.items.push(...page[listKey]);
    list.staleReason ??= page.staleReason;
  }
  return list;
}

async function fetchGatewayDetails(gateway) {
  if (!gateway) {
    return {};
  }
  const pageCount = Math.ceil(gateway.status.addresses.length / ADDRESSES_PER_PAGE);
  addressPageIndex = Math.max(0, Math.min(addressPageIndex, pageCount - 1));
  const [first] = getVisibleAddresses(gateway);
  const [blocks, top] = await Promise.all([
    fetchJson(`gateways/${encodeURIComponent(gateway.name)}/blocks`,
      first ? {page_token: parseAddress(first.address) - 1} : {}),
    fetchJson("top", {gateway: gateway.name, limit: MAX_TOP_ROWS + 1}),
  ]);
  return {gateway, blockMaps: blocks.addresses, top, staleReason: blocks.staleReason ?? top.staleReason};
}

async function fetchTables() {
  const [borders, gatewayList, refused] = await Promise.all([
    fetchAllPages("borders", "borders"),
    fetchAllPages("gateways", "gateways"),
    fetchJson("top", {sort: "refused", limit: MAX_REFUSAL_ROWS + 1}),
  ]);
  gateways = gatewayList.items.sort((left, right) => getUrgency(right) - getUrgency(left));
  defaultGatewayName ??= gateways[0]?.name;
  const details = await fetchGatewayDetails(getSelectedGateway());
  const staleReason = [borders, gatewayList, refused, details].map((part) => part.staleReason).find(Boolean);
  return {borders: borders.items, refused, details, staleReason};
}

function renderTables({borders, refused, details, staleReason}) {
  renderGateways();
  renderBorders(borders);
  renderRefusals(refused);
  renderGatewayDetails({...details, isKnown: Boolean(details.gateway) || !staleReason});
  setTablesWarning(staleReason);
}

/** Returns a function that fetches and renders at once, and then periodically while the page is visible. */
function createPoller({fetchData, render, handleError, handleOverdue, overdueTimeoutMs}) {
  let timer;
  let latestId = 0;
  return async function poll() {
    const id = ++latestId;
    clearTimeout(timer);
    timer = setTimeout(handleOverdue, overdueTimeoutMs);
    const [result] = await Promise.allSettled([fetchData()]);
    if (id !== latestId) {
      return;
    }
    clearTimeout(timer);
    if (!document.hidden) {
      timer = setTimeout(poll, REFRESH_INTERVAL_MS);
    }
    if (result.value) {
      render(result.value);
    } else {
      handleError(result.reason.message);
    }
  };
}

// The status does not wait for the tables: during a cold start only it is served, and its alerts say why.
const pollStatus = createPoller({
  fetchData: () => fetchJson("status"),
  render: renderSummary,
  handleError: (message) => reportMissingStatus("unreachable", message),
  handleOverdue: () => health.word === "healthy" && reportMissingStatus("unknown", "no controller has answered yet"),
  overdueTimeoutMs: OVERDUE_TIMEOUT_MS,
});
const pollTables = createPoller({
  fetchData: fetchTables,
  render: renderTables,
  handleError: setTablesWarning,
  handleOverdue: () => tablesWarning || setTablesWarning("no controller has answered yet"),
  overdueTimeoutMs: 2 * OVERDUE_TIMEOUT_MS,
});

function refreshPage() {
  pollStatus();
  pollTables();
}

function showAddressPage(pageIndex) {
  addressPageIndex = pageIndex;
  pollTables();
}

function showSelectedGateway() {
  if (getSelectedName() !== displayedGatewayName) {
    renderGatewayDetails({isKnown: false});
  }
  renderGateways();
  showAddressPage(0);
}

getElement("filter").addEventListener("input", renderGateways);
window.addEventListener("hashchange", showSelectedGateway);
getElement("previous-addresses").addEventListener("click", () => showAddressPage(addressPageIndex - 1));
getElement("next-addresses").addEventListener("click", () => showAddressPage(addressPageIndex + 1));
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
