import { getElement } from "../shared/elements.js";

/**
 * Leaves equal text untouched, which keeps the user's selection and does not repeat a live region.
 * @param {Element} element
 * @param {string} text
 * @param {import("./types").Tone} [tone]
 */
export function setText(element, text, tone) {
  if (element.textContent !== text) element.textContent = text;
  if (tone) element.setAttribute("data-tone", tone);
}

/**
 * @param {string} id
 * @param {string} text
 * @param {import("./types").Tone} [tone]
 */
export function setTextById(id, text, tone) {
  setText(getElement(id, HTMLElement), text, tone);
}

/**
 * Gives the element `id` one child per item, cloned from the template `id`-template. A child lives
 * as long as its key, so a refresh loses neither the keyboard focus nor a click in progress.
 * @template Item
 * @param {string} id
 * @param {Item[]} items
 * @param {keyof Item} keyField Copied to the child's data-key.
 * @param {(fields: Element[], item: Item) => void} update Receives the child's leaf elements.
 */
export function renderItems(id, items, keyField, update) {
  const parent = getElement(id, HTMLElement);
  const [template] = getElement(`${id}-template`, HTMLTemplateElement).content.children;
  const focused = document.activeElement;
  const unused = new Map([...parent.children].map((row) => [row.getAttribute("data-key"), row]));
  items.forEach((item, index) => {
    const key = String(item[keyField]);
    const child = unused.get(key) || document.importNode(template, true);
    unused.delete(key);
    child.setAttribute("data-key", key);
    update([...child.querySelectorAll("*")].filter((field) => !field.firstElementChild), item);
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children.item(index));
  });
  unused.forEach((child) => child.remove());
  // Moving an element takes the focus from it.
  if (focused instanceof HTMLElement && focused !== document.activeElement) {
    focused.focus({ preventScroll: true });
  }
}

/**
 * Calls `listener` with the numeric key of a clicked child that renderItems() created.
 * @param {string} id
 * @param {(key: number) => void} listener
 */
export function addItemClickListener(id, listener) {
  getElement(id, HTMLElement).addEventListener("click", ({ target }) => {
    const child = target instanceof Element && target.closest("[data-key]");
    if (child) listener(Number(child.getAttribute("data-key")));
  });
}

/**
 * @param {string} id
 * @param {() => void} listener
 */
export function addClickListener(id, listener) {
  getElement(id, HTMLButtonElement).addEventListener("click", listener);
}

/**
 * @param {string} id
 * @param {() => void} listener
 */
export function addSubmitListener(id, listener) {
  getElement(id, HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    listener();
  });
}
