import { roundUpToStep } from "./chart.js";
import { resetCanvas } from "./dom.js";
import { bindGestures } from "./gestures.js";

/** @typedef {[import("./layers.js").Category, ReportNode[]][]} NodeGroups */

const MAP_PADDING_PX = 28;
const HIT_RADIUS_PX = 22;
/** In pixels per metre. */
const MAX_SCALE = 20;
const NODE_VIEW_SCALE = 0.1;

/** Draws nodes on a canvas, with pan and zoom. North is up. */
export class FieldMap {
  /**
   * @param {HTMLCanvasElement} canvas
   * @param {ReportNode[]} nodes
   * @param {(node: ReportNode) => void} onSelect
   */
  constructor(canvas, nodes, onSelect) {
    this.canvas = canvas;
    this.nodes = nodes;
    this.pumps = nodes.filter((node) => node.pump_id === 0);
    this.onSelect = onSelect;
    /** @type {ReportNode | null} */
    this.selectedNode = null;
    /** @type {NodeGroups} */
    this.groups = [];
    // A position (x, y) in metres is at pixel (originX + x * scale, originY - y * scale).
    this.scale = 1;
    this.fittedScale = 1;
    this.originX = 0;
    this.originY = 0;
    this.spacingM = 1;

    new ResizeObserver(() => this.resetView()).observe(canvas);
    bindGestures(canvas, this);
  }

  /** @param {NodeGroups} groups In drawing order. */
  setGroups(groups) {
    this.groups = groups;
    this.drawNodes();
  }

  resetView() {
    const [[minX, maxX], [minY, maxY]] = /** @type {const} */ (["x_m", "y_m"]).map((axis) => [
      this.nodes.reduce((min, node) => Math.min(min, node[axis]), Infinity),
      this.nodes.reduce((max, node) => Math.max(max, node[axis]), -Infinity),
    ]);
    const widthM = Math.max(maxX - minX, 100);
    const heightM = Math.max(maxY - minY, 100);
    const { clientWidth, clientHeight } = this.canvas;
    this.canvas.style.aspectRatio = `${widthM} / ${heightM}`;
    this.scale = this.fittedScale = Math.min(
      (clientWidth - 2 * MAP_PADDING_PX) / widthM, (clientHeight - 2 * MAP_PADDING_PX) / heightM);
    this.originX = (clientWidth - (minX + maxX) * this.scale) / 2;
    this.originY = (clientHeight + (minY + maxY) * this.scale) / 2;
    this.spacingM = Math.min(Math.sqrt((widthM * heightM) / this.nodes.length), 150);
    this.drawNodes();
  }

  /** @type {(x: number, y: number, factor: number) => void} */
  zoomView(x, y, factor) {
    const scale = Math.min(this.scale * factor, MAX_SCALE);
    const ratio = scale / this.scale;
    this.setView(scale, x + (this.originX - x) * ratio, y + (this.originY - y) * ratio);
  }

  /**
   * Zooms around the node that is nearest to the middle of the view, which may itself be empty.
   * @param {number} factor
   */
  zoomCenter(factor) {
    const node = this.findNode(this.canvas.clientWidth / 2, this.canvas.clientHeight / 2, Infinity);
    if (node) this.zoomView(this.projectX(node), this.projectY(node), factor);
  }

  /** @type {(deltaX: number, deltaY: number) => void} */
  panView(deltaX, deltaY) {
    this.setView(this.scale, this.originX + deltaX, this.originY + deltaY);
  }

  /** @param {ReportNode} node */
  centerNode({ x_m, y_m }) {
    const scale = Math.max(this.scale, NODE_VIEW_SCALE);
    const { clientWidth, clientHeight } = this.canvas;
    this.setView(scale, clientWidth / 2 - x_m * scale, clientHeight / 2 + y_m * scale);
  }

  /**
   * Ignores a view that would show no node.
   * @type {(scale: number, originX: number, originY: number) => void}
   */
  setView(scale, originX, originY) {
    if (scale <= this.fittedScale) return this.resetView();
    /** @type {(position: number, length: number) => boolean} */
    const isInside = (position, length) =>
      Math.abs(position - length / 2) < (length - MAP_PADDING_PX) / 2;
    const { clientWidth, clientHeight } = this.canvas;
    const showsNode = this.nodes.some(({ x_m, y_m }) => isInside(originX + x_m * scale, clientWidth)
      && isInside(originY - y_m * scale, clientHeight));
    if (!showsNode) return;
    Object.assign(this, { scale, originX, originY });
    this.drawNodes();
  }

  /** @type {(x: number, y: number) => void} */
  selectNodeAt(x, y) {
    const node = this.findNode(x, y, HIT_RADIUS_PX);
    if (node && node !== this.selectedNode) this.onSelect(node);
  }

  /** @type {(x: number, y: number, radius: number) => ReportNode | null} */
  findNode(x, y, radius) {
    let nearest = null;
    let minSquaredDistance = radius ** 2;
    for (const node of this.nodes) {
      const squaredDistance = (this.projectX(node) - x) ** 2 + (this.projectY(node) - y) ** 2;
      if (squaredDistance >= minSquaredDistance) continue;
      nearest = node;
      minSquaredDistance = squaredDistance;
    }
    return nearest;
  }

  /** @param {ReportNode} node */
  projectX(node) {
    return this.originX + node.x_m * this.scale;
  }

  /** @param {ReportNode} node */
  projectY(node) {
    return this.originY - node.y_m * this.scale;
  }

  /** @type {(image: ImageData, nodes: ReportNode[], color: string, size: number) => void} */
  drawSquares({ data, width, height }, nodes, color, size) {
    const pixels = new DataView(data.buffer);
    const rgba = parseInt(`${color.slice(1)}ff`, 16);
    const ratio = devicePixelRatio;
    const side = Math.round(size * ratio);
    for (const node of nodes) {
      const left = Math.round(this.projectX(node) * ratio - side / 2);
      const top = Math.round(this.projectY(node) * ratio - side / 2);
      for (let y = Math.max(top, 0); y < Math.min(top + side, height); y++) {
        for (let x = Math.max(left, 0); x < Math.min(left + side, width); x++) {
          pixels.setUint32((y * width + x) * 4, rgba);
        }
      }
    }
  }

  /** @type {(context: CanvasRenderingContext2D, node: ReportNode, radius: number,
    color: string) => void} */
  drawRing(context, node, radius, color) {
    context.beginPath();
    context.arc(this.projectX(node), this.projectY(node), radius, 0, 2 * Math.PI);
    Object.assign(context, { lineWidth: 2, strokeStyle: color }).stroke();
  }

  drawNodes() {
    // While the whole field is in view, a swipe scrolls the page.
    this.canvas.classList.toggle("zoomed", this.scale > this.fittedScale);
    const context = resetCanvas(this.canvas);
    if (this.canvas.width === 0 || this.canvas.height === 0) return;
    // Writing pixels directly is several times faster than one fillRect() per node.
    const image = context.createImageData(this.canvas.width, this.canvas.height);
    // The nodes of a small or narrow field may overlap rather than become too thin to see.
    const cellPx = this.canvas.clientWidth / Math.sqrt(this.nodes.length);
    const minSize = Math.min(Math.max(cellPx / 5, 2), 8);
    const size = Math.min(Math.max(this.spacingM * this.scale * 0.4, minSize), 10);
    for (const [{ color, isEmphasized }, nodes] of this.groups) {
      context.fillStyle = color; // Reading it back gives the form #rrggbb.
      this.drawSquares(image, nodes, context.fillStyle, isEmphasized ? size + 4 : size);
    }
    context.putImageData(image, 0, 0);
    for (const pump of this.pumps) this.drawRing(context, pump, size / 2 + 5, "#1b2530");
    if (this.selectedNode) this.drawRing(context, this.selectedNode, size / 2 + 10, "#e0007a");

    const scaleBarM = roundUpToStep(60 / this.scale);
    context.fillStyle = "#1b2530";
    context.fillRect(0, this.canvas.clientHeight - 2, scaleBarM * this.scale, 2);
    context.fillText(`${scaleBarM.toLocaleString("en")} m`, 0, this.canvas.clientHeight - 7);
  }
}
