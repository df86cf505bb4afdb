// Edits the definition of one irrigation program.

import { createElement, getElement } from "../shared/elements.js";
import { addClickListener, addSubmitListener } from "./dom.js";

/** @typedef {import("./types").ProgramDefinition} ProgramDefinition */

export const DAYS = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
const DEFAULT_DURATION_S = 1800;

/** @param {string} name */
function getInput(name) {
  return getElement(`program-${name}`, HTMLInputElement);
}

export class ProgramForm {
  /** @param {(definition: ProgramDefinition) => void} onSubmit */
  constructor(onSubmit) {
    /** @type {string[]} */
    this.blocks = [];
    /** @type {{row: Element, select: HTMLSelectElement, minutes: HTMLInputElement}[]} */
    this.steps = [];
    this.form = getElement("program-form", HTMLFormElement);
    this.dayInputs =
      DAYS.map((value) => Object.assign(createElement("input"), { type: "checkbox", value }));
    getElement("program-days", HTMLElement).append(...this.dayInputs.map((input) => {
      const label = createElement("label", input, input.value);
      label.className = "row";
      return label;
    }));
    addClickListener("add-program-step", () => this.addStep());
    addClickListener("discard-program", () => this.hideForm());
    addSubmitListener("program-form", () => onSubmit(this.readDefinition()));
  }

  /** @param {ProgramDefinition} definition A new program's has no name and no step. */
  showForm({ name, start, days, time_zone, steps, max_open }) {
    Object.assign(getInput("name"), { value: name, readOnly: Boolean(name) });
    getInput("start").value = start;
    getInput("time-zone").value = time_zone;
    getInput("max-open").value = String(max_open || "");
    for (const input of this.dayInputs) input.checked = days.includes(input.value);
    for (const { row } of this.steps.splice(0)) row.remove();
    for (const step of steps) this.addStep(step);
    if (steps.length === 0) this.addStep();
    this.form.hidden = false;
    getInput(name ? "start" : "name").focus();
  }

  /** Returns the name of the stored program that the form shows, or else an empty string. */
  getEditedName() {
    return !this.form.hidden && getInput("name").readOnly ? getInput("name").value : "";
  }

  hideForm() {
    this.form.hidden = true;
  }

  addStep({ block, duration_s } = { block: "", duration_s: DEFAULT_DURATION_S }) {
    const [template] = getElement("program-steps-template", HTMLTemplateElement).content.children;
    const row = document.importNode(template, true);
    const [select] = row.getElementsByTagName("select");
    const [minutes] = row.getElementsByTagName("input");
    // A step may name a block of another pump.
    const names = new Set([block, ...this.blocks].filter(Boolean));
    select.append(...[...names].map((name) => new Option(name, name)));
    minutes.valueAsNumber = Number((duration_s / 60).toFixed(3));
    row.getElementsByTagName("button")[0].addEventListener("click", () => {
      this.steps = this.steps.filter((step) => step.row !== row);
      row.remove();
    });
    this.steps.push({ row, select, minutes });
    getElement("program-steps", HTMLElement).append(row);
  }

  /** @returns {ProgramDefinition} */
  readDefinition() {
    return {
      name: getInput("name").value.trim(),
      start: getInput("start").value,
      days: this.dayInputs.filter(({ checked }) => checked).map(({ value }) => value),
      time_zone: getInput("time-zone").value.trim(),
      steps: this.steps.map(({ select, minutes }) =>
        ({ block: select.value, duration_s: Math.round(minutes.valueAsNumber * 60) })),
      max_open: getInput("max-open").valueAsNumber || null,
    };
  }
}
