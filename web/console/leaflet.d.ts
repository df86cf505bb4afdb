// The parts of Leaflet 1.7 that the console uses. Debian does not package its type definitions.

declare namespace L {
  type LatLng = [number, number];

  interface Map {
    fitBounds(bounds: LatLng[], options: object): this;
    invalidateSize(): this;
    panInside(position: LatLng, options: object): this;
  }

  interface CircleMarker {
    addTo(map: Map): this;
    /** Leaflet also accepts a string, which it parses as HTML. This declaration forbids that. */
    bindTooltip(createContent: () => HTMLElement): this;
    bringToFront(): this;
    on(event: "click", listener: () => void): this;
    remove(): this;
    setLatLng(position: LatLng): this;
    setStyle(style: object): this;
  }

  interface Polyline {
    addTo(map: Map): this;
    setLatLngs(lines: LatLng[][]): this;
  }

  const CRS: { Simple: object };
  const control: { scale(options: object): { addTo(map: Map): void } };
  function circleMarker(position: LatLng, options?: object): CircleMarker;
  function canvas(options: object): object;
  function map(elementId: string, options: object): Map;
  function polyline(lines: LatLng[][], options: object): Polyline;
  function svg(options: object): object;
}
