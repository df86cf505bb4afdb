// Turns mouse, wheel and touch input into the operations of a map.

/**
 * Positions are in CSS pixels from the element's top left corner.
 * @typedef {object} GestureTarget
 * @property {(deltaX: number, deltaY: number) => void} panView
 * @property {(x: number, y: number, factor: number) => void} zoomView
 * @property {(x: number, y: number) => void} selectNodeAt
 */

const MAX_TAP_TRAVEL_PX = 8;
const WHEEL_ZOOM_FACTOR = 1.2;

/**
 * Returns the midpoint of the first two pointers, and the distance between them.
 * @param {Map<number, DOMPoint>} pointers
 */
function measurePointers(pointers) {
  const [first, second = first] = pointers.values();
  const spread = Math.hypot(first.x - second.x, first.y - second.y);
  return { x: (first.x + second.x) / 2, y: (first.y + second.y) / 2, spread };
}

/** @type {(element: HTMLElement, target: GestureTarget) => void} */
export function bindGestures(element, target) {
  /** @type {Map<number, DOMPoint>} */
  const pointers = new Map();
  let travelPx = 0;
  element.addEventListener("pointerdown", ({ pointerId, offsetX, offsetY }) => {
    travelPx = pointers.size === 0 ? 0 : Infinity;
    pointers.set(pointerId, new DOMPoint(offsetX, offsetY));
    element.setPointerCapture(pointerId);
  });
  element.addEventListener("pointermove", ({ pointerId, offsetX, offsetY }) => {
    if (!pointers.has(pointerId)) return target.selectNodeAt(offsetX, offsetY);
    const before = measurePointers(pointers);
    const after = measurePointers(pointers.set(pointerId, new DOMPoint(offsetX, offsetY)));
    travelPx += Math.hypot(after.x - before.x, after.y - before.y);
    target.panView(after.x - before.x, after.y - before.y);
    if (before.spread > 0) target.zoomView(after.x, after.y, after.spread / before.spread);
  });
  element.addEventListener("pointerup", ({ pointerId, offsetX, offsetY }) => {
    pointers.delete(pointerId);
    if (travelPx <= MAX_TAP_TRAVEL_PX) target.selectNodeAt(offsetX, offsetY);
  });
  element.addEventListener("pointercancel", ({ pointerId }) => pointers.delete(pointerId));
  // Without a modifier the wheel scrolls the page. A touchpad's pinch sets ctrlKey.
  element.addEventListener("wheel", (event) => {
    if (!event.ctrlKey && !event.metaKey) return;
    event.preventDefault();
    target.zoomView(event.offsetX, event.offsetY, WHEEL_ZOOM_FACTOR ** -Math.sign(event.deltaY));
  });
}
