// Lists, previews, pauses and deletes the pump's irrigation programs, and shows their runs.

import { getElement } from "../shared/elements.js";
import { foldBlockName } from "../shared/search.js";
import { fetchJson, isRefusal, postJson } from "./api.js";
import { addClickListener, renderItems, setText, setTextById } from "./dom.js";
import { formatCount, formatDuration, formatError, formatName } from "./format.js";
import { DAYS, ProgramForm } from "./program_form.js";
import { StaleMarker } from "./staleness.js";

/** @typedef {import("./types").Program} Program */
/** @typedef {import("./types").ProgramRun} ProgramRun */

/** @type {Record<ProgramRun["state"], import("./types").Tone>} */
const RUN_TONES = {
  running: "active", stopping: "warning", stopped: "neutral", complete: "ok", incomplete: "warning",
};
const ORDINARY_RESULTS = ["waiting", "open", "watered", "stopped"];
const MAX_LISTED_VALVE_COUNT = 30;
const NO_PROGRAM_NOTE = " A pump inherits no programs or codecs from another pump or disk.";

/** @param {Program} program */
function describeProgram({ start, time_zone, days, steps, next_start_local }) {
  const blocks = steps.map(({ block, duration_s }) => `${block} ${formatDuration(duration_s)}`);
  return `${start} ${time_zone}, ${days.length === DAYS.length ? "daily" : days.join(", ")}: ` +
    `${blocks.join(", then ")}. ${next_start_local ? `Next: ${next_start_local}.` : "Paused."}`;
}

/** @param {{open_count: number, max_open: number | null}} usage */
function describeUsage({ open_count, max_open }) {
  return ` It has ${formatCount(open_count, "valve")} open or unconfirmed, ` +
    `${max_open ? `of at most ${max_open}` : "and no limit"}.`;
}

/** @param {ProgramRun} run */
function describeExceptions({ batches }) {
  const items = batches.flatMap(({ error, valves }) => (error ? [error] : valves
    .filter(({ result }) => !ORDINARY_RESULTS.includes(result))
    .map(({ controller, site, result }) => `${formatName({ id: controller, site })}: ${result}`)));
  const omittedCount = items.splice(MAX_LISTED_VALVE_COUNT).length;
  return items.join("; ") + (omittedCount > 0 ? `; and ${omittedCount} more` : "");
}

/** @param {ProgramRun[]} runs */
function renderRuns(runs) {
  const rows = runs.map((run) => ({ ...run, key: `${run.program}, ${run.start_local}` }));
  renderItems("program-runs", rows, "key", ([title, state, counts, exceptions], run) => {
    setText(title, run.key);
    setText(state, run.state, RUN_TONES[run.state]);
    setText(counts,
      Object.entries(run.counts).map(([name, count]) => `${count} ${name}`).join(", "));
    setText(exceptions, describeExceptions(run), "warning");
  });
  getElement("program-runs-heading", HTMLElement).hidden = runs.length === 0;
}

/** @param {ProgramRun} [run] Omit it to clear the preview. */
function renderPreview(run) {
  const textContent = run ? `Timetable of ${run.program}, until ${run.end_local}` : "";
  Object.assign(getElement("program-preview-heading", HTMLElement), { hidden: !run, textContent });
  renderItems("program-preview", run ? run.batches : [], "start_us", ([name, time], batch) => {
    setText(name, `${batch.block}: ${batch.error || formatCount(batch.valves.length, "valve")}`);
    setText(time, `${batch.start_local.split(" ")[2]} for ` +
      formatDuration((batch.end_us - batch.start_us) / 1e6));
  });
}

/** The station may have executed the request, or may still do so. */
class UnknownOutcomeError extends Error {}

/**
 * @param {string} path
 * @param {{name: string}} parameters
 * @param {string} effect Such as "paused".
 */
async function postProgramChange(path, parameters, effect) {
  try {
    return await postJson(path, parameters);
  } catch (error) {
    if (isRefusal(error)) throw error;
    throw new UnknownOutcomeError(
      `“${parameters.name}” may or may not have been ${effect}: ${formatError(error)}.`);
  }
}

export class ProgramDialog {
  constructor() {
    this.dialog = getElement("program-dialog", HTMLDialogElement);
    this.staleMarker = new StaleMarker(this.dialog);
    this.form = new ProgramForm((program) => this.runRequest(() => this.saveProgram(program)));
    /** @type {Program[]} */
    this.programs = [];
    this.hostTimeZone = "UTC";
    this.requestCount = 0;
    this.renderedRequestIndex = 0;
    addClickListener("show-program-dialog", () => {
      this.dialog.showModal();
      this.staleMarker.markLoading();
      this.loadPrograms();
    });
    addClickListener("hide-program-dialog", () => this.dialog.close());
    addClickListener("new-program", () => this.form.showForm({
      name: "", start: "22:00", days: DAYS, steps: [], max_open: null,
      time_zone: this.programs.length > 0 ? this.programs[0].time_zone : this.hostTimeZone,
    }));
  }

  /** @param {import("./types").ControllerTable} table */
  setTable({ controllers }) {
    const names = controllers.map(({ block }) => block).filter(Boolean);
    const blocks = new Map([...new Set(names)].map((name) => [foldBlockName(name), name]));
    this.form.blocks = [...blocks.values()]
      .sort((left, right) => left.localeCompare(right, undefined, { numeric: true }));
    if (this.dialog.open) this.loadPrograms();
  }

  async loadPrograms() {
    const requestIndex = ++this.requestCount;
    try {
      const [listing, { runs, warning }, usage] = await Promise.all([
        fetchJson("programs"), fetchJson("programs/runs"),
        fetchJson("open-valves").catch(() => null)]);
      if (requestIndex < this.renderedRequestIndex) return;
      const { programs, unreadable_programs: unreadable, host_time_zone } = listing;
      Object.assign(this,
        { programs, hostTimeZone: host_time_zone, renderedRequestIndex: requestIndex });
      setTextById("program-summary", `${formatCount(programs.length, "program")} on this pump.` +
        (unreadable.length > 0 ? ` It cannot read or run ${unreadable.length} more.` : "") +
        (warning ? ` Warning: ${warning}.` : "") +
        (usage ? describeUsage(usage) : "") + (programs.length > 0 ? "" : NO_PROGRAM_NOTE));
      this.closeFormOfDeletedProgram();
      this.staleMarker.recordUpdate();
      this.renderPrograms();
      renderRuns(runs);
    } catch (error) {
      if (requestIndex > this.renderedRequestIndex) this.staleMarker.recordError(error);
    }
  }

  /** Its Save would create the program again. */
  closeFormOfDeletedProgram() {
    const editedName = this.form.getEditedName();
    if (!editedName || this.programs.some(({ name }) => name === editedName)) return;
    this.form.hideForm();
    setTextById("program-error", `“${editedName}” no longer exists, so its form was closed.`);
  }

  renderPrograms() {
    renderItems("programs", this.programs, "name", ([title, text, ...buttons], program) => {
      const { name, paused } = program;
      const actions = [
        async () => renderPreview(
          (await fetchJson(`programs/preview?name=${encodeURIComponent(name)}`)).next_run),
        async () => this.form.showForm(program),
        // With one button for both, the second click of a double click would undo the first.
        () => postProgramChange("programs/pause", { name }, "paused"),
        () => postProgramChange("programs/resume", { name }, "resumed"),
        async () => {
          if (!confirm(`Delete the program “${name}”?`)) return;
          if (this.form.getEditedName() === name) this.form.hideForm();
          await postProgramChange("programs/delete", { name }, "deleted");
          renderPreview();
        },
      ];
      setText(title, name);
      setText(text, describeProgram(program));
      buttons[3].toggleAttribute("disabled", !paused);
      buttons.forEach((button, index) =>
        Object.assign(button, { onclick: () => this.runRequest(actions[index]) }));
    });
  }

  /** @param {import("./types").ProgramDefinition} definition */
  async saveProgram(definition) {
    const isNew = !this.form.getEditedName();
    if (isNew && this.programs.some(({ name }) => name === definition.name)) {
      throw new Error("a program has that name; edit it, or choose another name");
    }
    renderPreview((await postProgramChange("programs", definition, "saved")).next_run);
    this.form.hideForm();
  }

  /** @param {() => Promise<unknown>} sendRequest */
  async runRequest(sendRequest) {
    setTextById("program-error", "");
    try {
      await sendRequest();
    } catch (error) {
      setTextById("program-error",
        error instanceof UnknownOutcomeError ? error.message : `Failed: ${formatError(error)}.`);
    }
    await this.loadPrograms();
  }
}
