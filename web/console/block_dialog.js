// Opens or closes a block, or closes every valve, and follows each valve's outcome.

import { getElement } from "../shared/elements.js";
import { foldName } from "../shared/search.js";
import { isRefusal, sendGroupCommand } from "./api.js";
import { addClickListener, addSubmitListener, renderItems, setText, setTextById } from "./dom.js";
import { formatCount, formatError, formatName, formatNumber } from "./format.js";
import { COMMAND_TONES, describeValve } from "./valves.js";

/** @typedef {import("./types").Controller} Controller */
/** @typedef {import("./types").GroupMember} GroupMember */

/**
 * @param {GroupMember} member
 * @param {Controller | undefined} controller
 * @returns {{label: string, tone: import("./types").Tone, isConfirmed?: boolean}}
 */
function describeOutcome({ command, error }, controller) {
  if (error) return { label: error.message, tone: "critical" };
  const latest = controller && controller.valve;
  if (!controller || !command || !latest) return { label: "Waiting…", tone: "neutral" };
  const position = describeValve(controller.valve_state);
  if (latest.message_id !== command.message_id || ["queued", "stored"].includes(latest.state)) {
    return position;
  }
  if (latest.state === "applied") return { ...position, isConfirmed: true };
  return { label: `Command ${latest.state}`, tone: COMMAND_TONES[latest.state] };
}

export class BlockDialog {
  /** @param {() => void} onSent */
  constructor(onSent) {
    this.onSent = onSent;
    /** @type {Map<number, Controller>} */
    this.controllers = new Map();
    /** @type {{title: string} & import("./types").GroupResult} */
    this.lastCommand = { title: "", valves: [], remaining_pumps: [] };
    this.select = getElement("blocks", HTMLSelectElement);

    const dialog = getElement("block-dialog", HTMLDialogElement);
    const duration = getElement("block-duration", HTMLInputElement);
    addClickListener("show-block-dialog", () => dialog.showModal());
    addClickListener("hide-block-dialog", () => dialog.close());
    addSubmitListener("block-form", () => this.sendCommand(`Open ${this.select.value}`,
      { action: "open", duration_s: duration.valueAsNumber * 60, block: this.select.value }));
    addClickListener("close-block", () => this.sendCommand(`Close ${this.select.value}`,
      { action: "close", block: this.select.value }));
    addClickListener("close-all", () =>
      this.sendCommand("Close all", { action: "close", all: true }));
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ controllers }) {
    this.controllers = new Map(controllers.map((controller) => [controller.id, controller]));
    this.renderBlocks();
    this.renderOutcomes();
  }

  renderBlocks() {
    /** @type {Map<string, {name: string, count: number}>} */
    const blocks = new Map();
    for (const { block: name, state } of this.controllers.values()) {
      if (!name || state === "revoked") continue;
      const block = blocks.get(foldName(name)) || { name, count: 0 };
      blocks.set(foldName(name), { ...block, count: block.count + 1 });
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
    const { title, valves: members, remaining_pumps: pumps } = this.lastCommand;
    const outcomes = members.map((member) => ({
      id: member.controller,
      site: member.site,
      ...describeOutcome(member, this.controllers.get(member.controller)),
    }));
    const confirmed = outcomes.filter(({ isConfirmed }) => isConfirmed);
    const rows = [...outcomes.filter(({ isConfirmed }) => !isConfirmed), ...confirmed];
    renderItems("block-outcomes", rows, "id", ([name, outcome], row) => {
      setText(name, formatName(row));
      setText(outcome, row.label, row.tone);
    });
    Object.assign(getElement("block-progress", HTMLProgressElement),
      { hidden: !title, max: members.length, value: confirmed.length });
    setTextById("block-summary", title && `${title}: ${formatNumber(confirmed.length)} of ` +
      `${formatCount(members.length, "valve")} confirmed on this pump.`);
    const remaining = pumps.map(({ pump, site, controllers }) =>
      `${site || `pump ${pump}`} (${formatCount(controllers.length, "valve")})`).join(", ");
    setTextById("block-remaining", remaining &&
      `Other pumps’ valves got no command. Repeat “${title}” on: ${remaining}.`);
  }

  /**
   * @param {string} title
   * @param {import("./types").GroupRequest} request
   */
  async sendCommand(title, request) {
    setTextById("block-error", "");
    try {
      this.lastCommand = { title, ...await sendGroupCommand(request) };
    } catch (error) {
      const outcome = isRefusal(error) ? "was not sent" : "may or may not have been sent";
      setTextById("block-error", `“${title}” ${outcome}: ${formatError(error)}.`);
    }
    this.renderOutcomes();
    this.onSent();
  }
}
