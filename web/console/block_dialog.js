// Opens or closes a block, or closes every valve, and follows each valve's outcome.

import { getElement } from "../shared/elements.js";
import { foldBlockName } from "../shared/search.js";
import { ApiError } from "./api.js";
import { CommandFailure } from "./command_failure.js";
import { addClickListener, addSubmitListener, renderItems, setText, setTextById } from "./dom.js";
import { formatCount, formatName, formatNumber } from "./format.js";
import { StaleMarker } from "./staleness.js";
import { describeFailure, sendValveCommand } from "./valve_commands.js";
import { CANCEL_REASONS, COMMAND_TONES, describeValve, getOutcome } from "./valves.js";

/** @typedef {import("./types").Controller} Controller */
/** @typedef {import("./types").GroupMember} GroupMember */

/**
 * @typedef {object} CommandContext
 * @property {string} title
 * @property {string} status
 * @property {Set<number>} standbyIds The controllers whose standby this pump was at the click.
 */

/** @type {CommandContext & import("./types").GroupResult} */
const NO_COMMAND = {
  title: "", status: "", standbyIds: new Set(), valves: [], remaining_pumps: [],
  has_site_list: true,
};

/**
 * @param {CommandFailure} failure
 * @param {string} title
 * @param {import("./types").GroupResult} result
 */
function recordIncompleteResult(failure, title, result) {
  const { valves, has_site_list, unlisted_controllers: unlistedIds = [] } = result;
  const failedIds = valves.filter(({ error }) => error).map(({ controller }) => controller);
  const messages = [];
  if (failedIds.length > 0) {
    messages.push(`“${title}” failed for ${formatCount(failedIds.length, "valve")}.`);
  }
  if (!has_site_list) {
    const reason = unlistedIds.length > 0
      ? `lacks ${formatCount(unlistedIds.length, "controller")} of the mesh`
      : "is unusable, or still loading";
    messages.push(`“${title}” may have missed valves: sites.json ${reason}.`);
  }
  failure.recordError(messages.join(" "), has_site_list ? failedIds : []);
}

/**
 * @param {GroupMember} member
 * @param {Controller | undefined} controller
 * @param {boolean} isTableNewer Whether `controller` was read after the command was stored.
 * @param {boolean} isStandby
 * @returns {{label: string, tone: import("./types").Tone, isConfirmed?: boolean}}
 */
function describeOutcome({ command, error, assigned_pump }, controller, isTableNewer, isStandby) {
  if (error) return { label: `Command ${describeFailure(new ApiError(error))}`, tone: "critical" };
  if (assigned_pump && !isStandby) {
    return { label: `Assigned to pump ${assigned_pump}`, tone: "warning" };
  }
  if (!controller && isTableNewer) return { label: "Unknown: not listed here", tone: "warning" };
  const latest = controller && controller.valve;
  if (!controller || !command || !latest) return { label: "Waiting…", tone: "neutral" };
  const position = describeValve(controller.valve_state);
  const isClosed = latest.action === "close" && getOutcome(latest) === "applied" &&
    controller.valve_state.position === "closed";
  if (command.action === "close" && isTableNewer && isClosed) {
    return { ...position, isConfirmed: true };
  }
  if (latest.message_id !== command.message_id || ["queued", "stored"].includes(latest.state)) {
    return position;
  }
  if (getOutcome(latest) === "applied") {
    // A standby knows that its close was applied, but not whether the valve's pump has reopened it.
    const isUnknown = isStandby && controller.valve_state.position === "unknown";
    if (isUnknown) return { label: "Close confirmed", tone: "neutral", isConfirmed: true };
    return { ...position, isConfirmed: true };
  }
  const { reason } = latest;
  if (reason) return { label: `No effect: ${CANCEL_REASONS[reason]}`, tone: "warning" };
  return { label: `Command ${latest.state}`, tone: COMMAND_TONES[latest.state] };
}

/** @param {typeof NO_COMMAND} command */
function describeRemainingPumps({ title, valves, remaining_pumps, standbyIds }) {
  const commandedIds = new Set(valves.filter(({ command }) => command)
    .map(({ controller }) => controller).filter((id) => standbyIds.has(id)));
  const pumps = remaining_pumps
    .map((pump) => ({ ...pump, ids: pump.controllers.filter((id) => !commandedIds.has(id)) }))
    .filter(({ ids }) => ids.length > 0);
  if (pumps.length === 0) return "";
  const names = pumps.map(({ pump, site, ids }) =>
    `${site || `pump ${pump}`} (${formatCount(ids.length, "valve")})`).join(", ");
  const standbyCount = pumps.flatMap(({ ids }) => ids).filter((id) => standbyIds.has(id)).length;
  return `Other pumps’ valves got no command. Repeat “${title}” on: ${names}.` + (standbyCount > 0
    ? ` This pump is the standby for ${formatNumber(standbyCount)} of them, and a standby cannot ` +
      "open a valve. If their pump stays down, see “fieldmesh move”." : "");
}

export class BlockDialog {
  /** @param {() => void} onSent Must discard each table that was requested before the call. */
  constructor(onSent) {
    this.onSent = onSent;
    /** @type {Map<number, Controller>} */
    this.controllers = new Map();
    this.nowUs = 0;
    this.lastCommand = NO_COMMAND;
    this.isTableNewer = false;
    /** @type {Map<string, CommandFailure>} By block; the empty key is for all valves. */
    this.failures = new Map();
    this.select = getElement("blocks", HTMLSelectElement);

    const dialog = getElement("block-dialog", HTMLDialogElement);
    this.staleMarker = new StaleMarker(dialog);
    const duration = getElement("block-duration", HTMLInputElement);
    addClickListener("show-block-dialog", () => {
      dialog.showModal();
      this.renderFailures();
    });
    dialog.addEventListener("close", () => this.renderFailures());
    addClickListener("hide-block-dialog", () => dialog.close());
    addSubmitListener("block-form", () => this.sendCommand(`Open ${this.select.value}`,
      { action: "open", duration_s: duration.valueAsNumber * 60, block: this.select.value }));
    addClickListener("close-block", () => this.sendCommand(`Close ${this.select.value}`,
      { action: "close", block: this.select.value }));
    addClickListener("close-all", () =>
      this.sendCommand("Close all", { action: "close", all: true }));
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ controllers, time_us }) {
    this.controllers = new Map(controllers.map((controller) => [controller.id, controller]));
    this.nowUs = time_us;
    this.staleMarker.recordUpdate();
    this.isTableNewer = true;
    for (const failure of this.failures.values()) {
      failure.clearIfResolved((id) => this.controllers.get(id));
    }
    this.renderFailures();
    this.renderBlocks();
    this.renderOutcomes();
  }

  renderBlocks() {
    /** @type {Map<string, {name: string, count: number}>} */
    const blocks = new Map();
    for (const { block: name, state } of this.controllers.values()) {
      if (!name || state === "revoked") continue;
      const block = blocks.get(foldBlockName(name)) || { name, count: 0 };
      blocks.set(foldBlockName(name), { ...block, count: block.count + 1 });
    }
    const options = [...blocks.values()]
      .sort((left, right) => left.name.localeCompare(right.name, undefined, { numeric: true }))
      .map(({ name, count }) => new Option(`${name} (${formatCount(count, "valve")})`, name));
    // Replacing equal options would close the open list.
    if (options.map(({ textContent }) => textContent).join("") !== this.select.textContent) {
      const { value } = this.select;
      this.select.replaceChildren(...options);
      if (value) this.select.value = value;
    }
    getElement("block-controls", HTMLFieldSetElement).disabled = options.length === 0;
    getElement("no-blocks", HTMLElement).hidden = options.length > 0;
  }

  renderOutcomes() {
    const { title, status, valves: members, standbyIds } = this.lastCommand;
    const outcomes = members.map((member) => ({
      id: member.controller,
      site: member.site,
      ...describeOutcome(member, this.controllers.get(member.controller), this.isTableNewer,
        standbyIds.has(member.controller)),
    }));
    const confirmed = outcomes.filter(({ isConfirmed }) => isConfirmed);
    const rows = [...outcomes.filter(({ isConfirmed }) => !isConfirmed), ...confirmed];
    renderItems("block-outcomes", rows, "id", ([name, outcome], row) => {
      setText(name, formatName(row));
      setText(outcome, row.label, row.tone);
    });
    Object.assign(getElement("block-progress", HTMLProgressElement),
      { hidden: !title, max: members.length, value: confirmed.length });
    const summary = title && `${title}: ${formatNumber(confirmed.length)} of ` +
      `${formatCount(members.length, "valve")} confirmed on this pump.`;
    setTextById("block-summary", `${summary} ${status}`.trim());
    setTextById("block-remaining", describeRemainingPumps(this.lastCommand));
  }

  /** A failure stays in view also outside the dialog. */
  renderFailures() {
    const text = [...this.failures.values()].map(({ message }) => message).join(" ").trim();
    setTextById("block-error", text);
    setTextById("block-failures", getElement("block-dialog", HTMLDialogElement).open ? "" : text);
  }

  /**
   * @param {string} title
   * @param {import("./types").GroupRequest} request
   */
  async sendCommand(title, request) {
    const key = "block" in request ? foldBlockName(request.block) : "";
    const members =
      [...this.controllers.values()].filter(({ block }) => !key || foldBlockName(block) === key);
    const controllerIds = members.flatMap(({ id, replaced_ids }) => [id, ...replaced_ids]);
    const standbyIds = new Set(members.filter(({ standby }) => standby).map(({ id }) => id));
    const command = { ...NO_COMMAND, standbyIds, status: `${title}: sending…` };
    const failure =
      new CommandFailure(request, members.filter(({ state }) => state !== "revoked"), this.nowUs);
    this.lastCommand = command;
    this.failures.set(key, failure);
    this.renderOutcomes();
    this.renderFailures();
    try {
      const result = await sendValveCommand({ path: "valves", request, controllerIds });
      Object.assign(command, result, { title, status: "" });
      if (command === this.lastCommand) this.isTableNewer = false;
      if (command.valves.some((valve) => valve.command && valve.command.duplicate)) {
        command.status = "The first attempt had been sent, and was not repeated.";
      }
      recordIncompleteResult(failure, title, command);
    } catch (error) {
      command.status = "";
      failure.recordError(`“${title}” ${describeFailure(error)}.`);
    }
    this.renderOutcomes();
    this.renderFailures();
    this.onSent();
  }
}
