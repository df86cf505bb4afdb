// Connects the panels and polls the station.

import { getElement } from "../shared/elements.js";
import { fetchControllers, fetchStatus } from "./api.js";
import { BlockDialog } from "./block_dialog.js";
import { ChartDialog } from "./chart_dialog.js";
import { ControllerList } from "./controller_list.js";
import { ControllerMap } from "./controller_map.js";
import { CoveragePanel } from "./coverage_panel.js";
import { DetailPanel } from "./detail_panel.js";
import { DiagnosticsPanel } from "./diagnostics_panel.js";
import { renderItems, setText, setTextById } from "./dom.js";
import { connectFarmSearch } from "./farm_search.js";
import { FirmwarePanel } from "./firmware_panel.js";
import { formatCount, formatError, formatTime } from "./format.js";
import { LockoutPanel } from "./lockout_panel.js";
import { initializeOrderDialog } from "./order_dialog.js";
import { ProgramDialog } from "./program_dialog.js";
import {
  initializeRecoveryDialog, refreshRecoveryDialog, showRecoveryDialog,
} from "./recovery_dialog.js";
import { describeStaleness, setConnectionError, setStationClock } from "./staleness.js";
import { initializeToken } from "./token.js";
import { ValuesDialog } from "./values_dialog.js";
import { recordStationTime } from "./valve_commands.js";
import { loadViewState, saveViewState } from "./view_state.js";

const POLL_INTERVAL_MS = 1500;

const map = new ControllerMap(selectController);
const list = new ControllerList(selectController, (matches) => map.highlightControllers(matches));
const blockDialog = new BlockDialog(pollStation);
const programDialog = new ProgramDialog();
const chartDialog = new ChartDialog();
const valuesDialog = new ValuesDialog((id) => chartDialog.showChart(id));
const detailPanel = new DetailPanel(() => list.focusSelectedRow());
const lockoutPanel = new LockoutPanel(selectController);
const controllerPanels =
  [map, list, detailPanel, chartDialog, new CoveragePanel(), new DiagnosticsPanel()];

let lastUpdateUs = 0;
let pumpId = 0;
let pollTimer = 0;
let pollCancellation = new AbortController();

/** @param {number} id */
function showController(id) {
  for (const panel of controllerPanels) panel.selectController(id);
}

/** @param {number} id */
function selectController(id) {
  saveViewState({ selectedId: id });
  showController(id);
  detailPanel.focusPanel();
}

/** @param {import("./types").Status} status */
function renderAlarms({ alarms }) {
  renderItems("alarms", alarms, "code", ([text, details], { code, severity, message }) => {
    setText(text, `${severity === "critical" ? "Critical" : "Warning"}: ${message}`, severity);
    Object.assign(details, { hidden: code !== "disk_lost", onclick: showRecoveryDialog });
  });
}

async function refreshAlarms() {
  const { classList } = getElement("alarms", HTMLElement);
  try {
    renderAlarms(await fetchStatus());
    classList.remove("stale");
  } catch (error) {
    classList.add("stale");
    throw error;
  }
}

/** @param {import("./types").ControllerTable} table */
function renderTable(table) {
  const { pump, controllers, time_us } = table;
  const name = pump.site || `Pump ${pump.id}`;
  const isFirstTable = !lastUpdateUs;
  lastUpdateUs = time_us;
  pumpId = pump.id;
  recordStationTime(time_us);
  setStationClock(time_us);
  document.title = `${name} · Fieldmesh`;
  setTextById("pump-name", name);
  setTextById("pump-summary", `Pump ${pump.id} · ${formatCount(controllers.length, "controller")}` +
    ` · updated ${formatTime(time_us)}`);
  for (const panel of [...controllerPanels, blockDialog, programDialog, valuesDialog]) {
    panel.setTable(table);
  }
  refreshRecoveryDialog();
  const { selectedId } = loadViewState();
  if (isFirstTable && selectedId) showController(selectedId);
}

/** @param {string} reason Empty while the data is current. */
function renderConnectionError(reason) {
  setTextById("connection-error", describeStaleness(reason, lastUpdateUs));
  setConnectionError(reason);
  getElement("main", HTMLElement).classList.toggle("stale", Boolean(reason));
  if (reason) lockoutPanel.clearVerdict("There is no current data.");
}

function schedulePoll() {
  pollTimer = setTimeout(pollStation, POLL_INTERVAL_MS);
}

/** Polls now, superseding a poll in progress, and schedules the next. */
async function pollStation() {
  clearTimeout(pollTimer);
  // A browser has few connections to the station, and a command must not wait for one.
  pollCancellation.abort();
  pollCancellation = new AbortController();
  const { signal } = pollCancellation;
  try {
    // The station reports alarms even while its node is down and the other requests fail.
    const [table] = await Promise.all([fetchControllers(signal), refreshAlarms()]);
    if (signal.aborted) return;
    renderConnectionError("");
    // Valves must stay operable without a lockout answer, which may wait for the farthest pump.
    lockoutPanel.refreshAnswer(table);
    renderTable(table);
  } catch (error) {
    if (signal.aborted) return;
    renderConnectionError(formatError(error));
  }
  schedulePoll();
}

initializeToken();
connectFarmSearch(list.search, getElement("other-sites", HTMLElement),
  () => (getElement("rows", HTMLElement).childElementCount > 0 ? pumpId : 0));
new FirmwarePanel(selectController);
initializeOrderDialog(pollStation);
initializeRecoveryDialog();
// Browsers throttle the timers of a hidden tab.
document.addEventListener("visibilitychange", pollStation);
pollStation();
