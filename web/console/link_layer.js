// A line from each controller on the map to its last reported next hop.
/* global L */

export const LINK_LEGEND = { label: "Link to the next hop", color: "#9db4c0" };

export class LinkLayer {
  /** @param {L.Map} map Has no markers yet, so that they cover the lines. */
  constructor(map) {
    const style = { color: LINK_LEGEND.color, weight: 1, interactive: false };
    this.polyline = L.polyline([], style).addTo(map);
    this.linksKey = "";
  }

  /**
   * Redraws the canvas only if a link has changed.
   * @param {import("./types").Controller[]} controllers
   * @param {Map<number | null, L.LatLng>} positions By device id.
   */
  setLinks(controllers, positions) {
    const links = controllers.flatMap(({ id, state, diagnostics }) => {
      const start = positions.get(id);
      const end = diagnostics && positions.get(diagnostics.next_hop);
      return start && end && state !== "revoked" ? [[start, end]] : [];
    });
    const linksKey = links.join();
    if (linksKey !== this.linksKey) this.polyline.setLatLngs(links);
    this.linksKey = linksKey;
  }
}
