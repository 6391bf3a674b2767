// A step chart of reserved watts over time, below the limit if there is one.

import { getServerTime } from "./clock.js";
import { createElement } from "./dom.js";
import { formatSeconds, formatWatts } from "./format.js";

const WIDTH = 386, HEIGHT = 118, LEFT = 50, TOP = 6, BOTTOM = HEIGHT - 18;
const MIN_SPAN_MS = 60000;

// steps holds { start, reserved, limit } in order of time. The last one holds indefinitely.
export function createStepChart(resource, steps) {
  const now = getServerTime();
  const span = Math.max(MIN_SPAN_MS, 1.08 * (Date.parse(steps.at(-1).start) - now));
  const peak = steps.reduce((highest, step) => Math.max(highest, step.limit ?? 0, step.reserved), 1);
  const getX = (start) => (LEFT + ((WIDTH - LEFT) * Math.max(0, Date.parse(start) - now)) / span).toFixed(1);
  const getY = (watts) => (BOTTOM - ((BOTTOM - TOP) * watts) / peak).toFixed(1);
  const traceSteps = (key) => `${steps.slice(1).map((step) => `H${getX(step.start)}V${getY(step[key])}`).join("")}H${WIDTH}`;

  return createElement("svg", { class: `chart ${resource}`, viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `Reserved ${resource} over time` },
    [0, peak / 2, peak].map((watts) => [
      createElement("line", { class: "grid", x1: LEFT, x2: WIDTH, y1: getY(watts), y2: getY(watts) }),
      createElement("text", { x: LEFT - 6, y: getY(watts), dy: 3, "text-anchor": "end" }, formatWatts(watts)),
    ]),
    ["start", "middle", "end"].map((anchor, index) =>
      createElement("text", { x: LEFT + ((WIDTH - LEFT) * index) / 2, y: HEIGHT - 3, "text-anchor": anchor }, index ? `+${formatSeconds((span * index) / 2000)}` : "now")),
    createElement("path", { class: "reserved", d: `M${LEFT},${BOTTOM}V${getY(steps[0].reserved)}${traceSteps("reserved")}V${BOTTOM}` }),
    "limit" in steps[0] && createElement("path", { class: "limit", d: `M${LEFT},${getY(steps[0].limit)}${traceSteps("limit")}` }));
}
