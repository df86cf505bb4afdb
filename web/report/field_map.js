import { roundUpToStep } from "./chart.js";
import { resetCanvas } from "./dom.js";

/** @typedef {[import("./layers.js").Category, ReportNode[]][]} NodeGroups */

const MAP_PADDING_PX = 28;
const HIT_RADIUS_PX = 12;

/** Draws nodes on a canvas, with pan and zoom. North is up. */
export class FieldMap {
  /**
   * @param {HTMLCanvasElement} canvas
   * @param {ReportNode[]} nodes
   * @param {(node: ReportNode) => void} onHover
   */
  constructor(canvas, nodes, onHover) {
    this.canvas = canvas;
    this.nodes = nodes;
    /** @type {NodeGroups} */
    this.groups = [];
    // A position (x, y) in metres is at pixel (originX + x * scale, originY - y * scale).
    this.scale = 1;
    this.originX = 0;
    this.originY = 0;
    this.spacingM = 1;

    new ResizeObserver(() => this.resetView()).observe(canvas);
    canvas.addEventListener("dblclick", () => this.resetView());
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoomView(event.offsetX, event.offsetY, event.deltaY < 0 ? 1.2 : 1 / 1.2);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (event.buttons !== 0) return this.panView(event.movementX, event.movementY);
      const node = this.findNode(event.offsetX, event.offsetY);
      if (node) onHover(node);
    });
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
    this.scale = Math.min(
      (clientWidth - 2 * MAP_PADDING_PX) / widthM, (clientHeight - 2 * MAP_PADDING_PX) / heightM);
    this.originX = (clientWidth - (minX + maxX) * this.scale) / 2;
    this.originY = (clientHeight + (minY + maxY) * this.scale) / 2;
    this.spacingM = Math.min(Math.sqrt((widthM * heightM) / this.nodes.length), 150);
    this.drawNodes();
  }

  /** @type {(x: number, y: number, factor: number) => void} */
  zoomView(x, y, factor) {
    this.scale *= factor;
    this.panView((this.originX - x) * (factor - 1), (this.originY - y) * (factor - 1));
  }

  /** @type {(deltaX: number, deltaY: number) => void} */
  panView(deltaX, deltaY) {
    this.originX += deltaX;
    this.originY += deltaY;
    this.drawNodes();
  }

  /** @type {(x: number, y: number) => ReportNode | null} */
  findNode(x, y) {
    let nearest = null;
    let minSquaredDistance = HIT_RADIUS_PX ** 2;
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

  drawNodes() {
    const context = resetCanvas(this.canvas);
    if (this.canvas.width === 0 || this.canvas.height === 0) return;
    // Writing pixels directly is several times faster than one fillRect() per node.
    const image = context.createImageData(this.canvas.width, this.canvas.height);
    const size = Math.min(Math.max(this.spacingM * this.scale * 0.4, 2), 10);
    for (const [{ color, isEmphasized }, nodes] of this.groups) {
      this.drawSquares(image, nodes, color, isEmphasized ? size + 4 : size);
    }
    context.putImageData(image, 0, 0);

    const scaleBarM = roundUpToStep(60 / this.scale);
    context.fillStyle = "#1b2530";
    context.fillRect(0, this.canvas.clientHeight - 2, scaleBarM * this.scale, 2);
    context.fillText(`${scaleBarM.toLocaleString("en")} m`, 0, this.canvas.clientHeight - 7);
  }
}
