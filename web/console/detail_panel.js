// The selected controller: its valve, recent commands and latest readings.

import { getElement } from "../shared/elements.js";
import { fetchAssignment, fetchLatestReadings, fetchValveCommands } from "./api.js";
import { CommandFailure } from "./command_failure.js";
import { addClickListener, addSubmitListener, renderItems, setText, setTextById } from "./dom.js";
import {
  formatAge, formatDuration, formatError, formatName, formatPayload, formatReading, formatTime,
} from "./format.js";
import { describeFailure, sendValveCommand } from "./valve_commands.js";
import { CANCEL_REASONS, COMMAND_TONES, describeValve, getOutcome } from "./valves.js";

/** @typedef {import("./types").ValveCommand} ValveCommand */

const READING_COUNT = 5;

/** @param {ValveCommand} command */
function describeState(command) {
  const { action, state, reason, closed_by, late_outcome, expires_us, updated_us } = command;
  if (closed_by === "duration") return "The valve closed when the time was up.";
  if (closed_by === "restart") return "The valve closed when the controller restarted.";
  if (closed_by === "failsafe") return "The valve closed because a close might have been lost.";
  if (late_outcome) return "The controller has since reported that it was applied.";
  if (reason) return `It had no effect: ${CANCEL_REASONS[reason]}.`;
  if (action === "close" && state === "queued") return "No answer yet. The pump keeps trying.";
  return {
    queued: `No answer yet. It has no effect if it arrives after ${formatTime(expires_us)}.`,
    stored: "The controller has it, and has not reported the result yet.",
    applied: `Confirmed ${formatTime(updated_us)}.`,
    expired: "It arrived too late and had no effect.",
    refused: "It was invalid or could not be sent, and had no effect.",
    cancelled: "It was withdrawn and had no effect.",
    duplicate: "The controller had already handled this request.",
    unknown: "It may have been applied. Check the valve.",
  }[state];
}

/**
 * @param {ValveCommand[]} commands
 * @param {number} nowUs
 */
function renderCommands(commands, nowUs) {
  const latestApplied = commands.find((command) => getOutcome(command) === "applied");
  getElement("cancel-commands", HTMLElement).hidden =
    !commands.some(({ state }) => state === "queued");
  renderItems("commands", commands, "message_id", ([action, state, description], command) => {
    const isOpen = command.action === "open";
    const outcome = getOutcome(command);
    setText(action, isOpen ? `Open for ${formatDuration(command.duration_s)}` : "Close");
    if (["queued", "stored"].includes(command.state) && nowUs > command.expires_us) {
      setText(state, "overdue", "critical");
    } else if (command.closed_by || (outcome === "applied" && command !== latestApplied)) {
      setText(state, isOpen ? "ended" : "applied", "neutral");
    } else {
      setText(state, outcome, COMMAND_TONES[outcome]);
    }
    setText(description, `Sent ${formatTime(command.created_us)}. ${describeState(command)}`);
  });
}

/** @param {import("./types").Reading[]} readings */
function renderReadings(readings) {
  renderItems("readings", readings, "cursor", ([payload, time, values], reading) => {
    const text = reading.values ? `0x${reading.payload}` : formatPayload(reading.payload);
    setText(values, reading.values ? formatReading(reading) : "",
      reading.decode_error ? "warning" : "neutral");
    setText(payload, text);
    payload.setAttribute("title", text);
    const arrival = `received ${formatTime(reading.received_us)}`;
    setText(time, reading.sent_us === null ? arrival : `taken ${formatTime(reading.sent_us)}`);
    time.setAttribute("title", reading.sent_us === null ? "When it was taken is unknown" : arrival);
  });
}

/**
 * @param {import("./types").Controller} controller
 * @param {number} nowUs
 */
function formatSummary({ id, state, last_seen_us, replaced_ids, standby }, nowUs) {
  const parts = [`Id ${id}`, `last seen ${formatAge(last_seen_us, nowUs)}`];
  if (state === "revoked") parts.push("revoked");
  if (standby) parts.push("reports here as its standby, which can only close the valve");
  if (replaced_ids.length > 0) parts.push(`replaces ${replaced_ids.join(", ")}`);
  return parts.join(" · ");
}

/**
 * @param {import("./types").Assignment} assignment Of a controller that the table lacks.
 * @param {number} ownPumpId
 */
function describeDeparture({ id, pump, replaced_by }, ownPumpId) {
  if (replaced_by) return `Id ${id} was replaced by id ${replaced_by}.`;
  if (pump.id === ownPumpId) return `This pump does not list id ${id}.`;
  const name = pump.site ? `${pump.site} (pump ${pump.id})` : `pump ${pump.id}`;
  return `Id ${id} now belongs to ${name}. Operate its valve there.`;
}

export class DetailPanel {
  /** @param {() => void} onEscape */
  constructor(onEscape) {
    /** @type {import("./types").Controller[]} */
    this.controllers = [];
    this.nowUs = 0;
    this.pumpId = 0;
    this.selectedId = 0;
    /** Whether the panel shows the selected controller as absent from the table. */
    this.hasDeparted = false;
    this.requestSequence = 0;
    this.renderedSequence = 0;
    /** @type {Map<number, {progress: string, isDuplicate?: boolean, failure: CommandFailure}>} */
    this.notices = new Map();

    const duration = getElement("duration", HTMLInputElement);
    addSubmitListener("valve-form", () =>
      this.sendCommand({ action: "open", duration_s: duration.valueAsNumber * 60 }));
    addClickListener("close-valve", () => this.sendCommand({ action: "close" }));
    addClickListener("cancel-commands", () => this.sendCommand({ action: "cancel" }));
    getElement("detail-panel", HTMLElement).addEventListener("keydown", ({ key }) => {
      if (key === "Escape") onEscape();
    });
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ pump, controllers, time_us }) {
    this.controllers = controllers;
    this.pumpId = pump.id;
    this.nowUs = time_us;
    for (const [id, notice] of this.notices) {
      const controller = this.findController(id);
      notice.failure.clearIfResolved(() => controller);
      if (notice.isDuplicate && controller && controller.valve_state.position === "closed") {
        notice.progress = "";
      }
    }
    this.renderNotices();
    if (this.selectedId) this.refreshPanel();
  }

  /** @param {number} id */
  selectController(id) {
    this.selectedId = id;
    this.hasDeparted = false;
    setTextById("detail-name", formatName({ id, site: "" }));
    this.clearHistory();
    this.renderNotices();
    getElement("detail", HTMLElement).hidden = false;
    this.refreshPanel();
  }

  /** On a small screen, this also scrolls the valve's controls into view. */
  focusPanel() {
    const panel = getElement("detail-panel", HTMLElement);
    getElement("detail-name", HTMLElement).focus({ preventScroll: true });
    panel.scrollTop = 0;
    const { bottom } = getElement("valve-form", HTMLElement).getBoundingClientRect();
    if (panel.getBoundingClientRect().top < 0 || bottom > innerHeight) panel.scrollIntoView();
  }

  /** Also discards the responses that are still to come. */
  clearHistory() {
    this.renderedSequence = this.requestSequence;
    renderCommands([], this.nowUs);
    renderReadings([]);
    setTextById("detail-error", "");
  }

  findController(controllerId = this.selectedId) {
    return this.controllers.find(({ id }) => id === controllerId);
  }

  refreshPanel() {
    const controller = this.findController();
    getElement("valve-controls", HTMLFieldSetElement).disabled =
      !controller || controller.state === "revoked";
    getElement("open-valve", HTMLButtonElement).disabled =
      Boolean(controller && controller.standby);
    const hadDeparted = this.hasDeparted;
    this.hasDeparted = !controller;
    if (this.hasDeparted !== hadDeparted) this.clearHistory();
    if (!controller) {
      if (!hadDeparted) {
        setTextById("detail-summary", `This pump no longer lists id ${this.selectedId}.`);
      }
      setTextById("valve-state", "Unknown", "warning");
      setTextById("valve-observed", "");
      this.refreshAssignment();
      return;
    }
    setTextById("detail-name", formatName(controller));
    setTextById("detail-summary", formatSummary(controller, this.nowUs));
    const { label, tone } = describeValve(controller.valve_state);
    const { observed_us, observed_position } = controller.valve_state;
    setTextById("valve-state", label, tone);
    setTextById("valve-observed", observed_us === null
      ? "Position not observed"
      : `Position observed ${formatAge(observed_us, this.nowUs)}: ${observed_position}`);
    this.refreshHistory();
  }

  /**
   * A late response must not replace a newer one, nor appear under another controller.
   * @template Result
   * @param {Promise<Result>} request
   * @param {(result: Result) => void} renderResult
   * @param {(error: unknown) => void} renderError
   */
  async renderUnlessOutdated(request, renderResult, renderError) {
    const sequence = ++this.requestSequence;
    const render = await request.then(
      (result) => () => renderResult(result), (error) => () => renderError(error));
    if (sequence <= this.renderedSequence) return;
    this.renderedSequence = sequence;
    render();
  }

  refreshAssignment() {
    this.renderUnlessOutdated(fetchAssignment(this.selectedId), (assignment) => {
      setTextById("detail-name", formatName(assignment));
      setTextById("detail-summary", describeDeparture(assignment, this.pumpId));
    }, () => setTextById("detail-summary", `This pump no longer lists id ${this.selectedId}.`));
  }

  refreshHistory() {
    const request = Promise.all(
      [fetchValveCommands(this.selectedId), fetchLatestReadings(this.selectedId, READING_COUNT)]);
    this.renderUnlessOutdated(request, ([commands, readings]) => {
      renderCommands(commands, this.nowUs);
      renderReadings(readings);
      setTextById("detail-error", "");
    }, (error) =>
      setTextById("detail-error", `Cannot refresh commands and readings: ${formatError(error)}.`));
  }

  /** @param {import("./types").ValveRequest} request */
  async sendCommand(request) {
    const controller = this.findController();
    if (!controller) return;
    const { id } = controller;
    const subject = `The ${request.action} command for ${formatName(controller)}`;
    const failure = new CommandFailure(request, [controller], this.nowUs);
    const notice = { progress: `${subject} is being sent…`, failure };
    this.notices.set(id, notice);
    this.renderNotices();
    try {
      const { duplicate } =
        await sendValveCommand({ path: `controllers/${id}/valve`, request, controllerIds: [id] });
      const progress = duplicate ? `${subject} had been sent, and was not repeated.` : "";
      Object.assign(notice, { progress, isDuplicate: duplicate });
    } catch (error) {
      notice.progress = "";
      failure.recordError(`${subject} ${describeFailure(error)}.`);
    }
    this.renderNotices();
    this.refreshPanel();
  }

  /** A failure stays in view under any controller. */
  renderNotices() {
    const errors = [...this.notices.values()].map(({ failure }) => failure.message).filter(Boolean);
    setTextById("valve-error", errors.join(" "));
    const notice = this.notices.get(this.selectedId);
    setTextById("valve-progress", notice ? notice.progress : "");
  }
}
