// The fleet map: a tile for each platform and a square for each cell. It is one
// canvas, because 64,000 elements would take seconds to lay out.

import { describeConditions, isShort } from "./conditions.js";
import { createElement, formatRoute, updateChildren } from "./dom.js";
import { formatBudget, formatCount, formatEnum } from "./format.js";

const HEALTH_COLORS = { DRAINING: "#b79cff", CORDONED: "#7d74a8", DEGRADED: "#f2c14e", UNREACHABLE: "#ff9fb8", LOST: "#ff5252", QUARANTINED: "#ff8c42" };
const READY_COLOR = "#2f8f6d", SUNLIT_COLOR = "#e9d9a4", ECLIPSE_COLOR = "#39457a";
const SHORT_COLOR = "#ffd866", ALARM_COLOR = "#ff2d95";
const TARGET_HEIGHT = 430, MAX_PITCH = 40, MIN_PITCH = 3, MIN_LABELED_PITCH = 10, SHADE_COUNT = 20;

function createScale(low, high) {
  return Array.from({ length: SHADE_COUNT + 1 }, (_, shade) =>
    `rgb(${low.map((channel, index) => Math.round(channel + (high[index] - channel) * (shade / SHADE_COUNT) ** 1.6)).join(" ")})`);
}

const POWER_SCALE = createScale([34, 47, 72], [94, 176, 247]);
const HEAT_SCALE = createScale([48, 44, 62], [245, 131, 74]);
const selectShade = (scale, reserved, limit) => scale[Math.round(SHADE_COUNT * Math.min(1, limit > 0 ? reserved / limit : 1))];

const MODES = {
  Headroom: {
    getColor: (cell) => selectShade(POWER_SCALE, cell.reservedPowerWatts, cell.powerLimitWatts),
    legend: { "power free": POWER_SCALE[0], "fully reserved": POWER_SCALE.at(-1) },
  },
  Heat: {
    getColor: (cell) => selectShade(HEAT_SCALE, cell.reservedHeatWatts, cell.heatLimitWatts),
    legend: { cool: HEAT_SCALE[0], "at the heat limit": HEAT_SCALE.at(-1) },
  },
  Sunlight: { getColor: (cell) => (cell.inEclipse ? ECLIPSE_COLOR : SUNLIT_COLOR), legend: { sunlit: SUNLIT_COLOR, "in eclipse": ECLIPSE_COLOR } },
  Health: { getColor: (cell) => (isShort(cell) ? SHORT_COLOR : READY_COLOR), legend: { ready: READY_COLOR } },
};

// Returns the largest squares with which the fleet fits TARGET_HEIGHT, or else the smallest.
function computeLayout(platforms, width) {
  const cellCount = platforms.reduce((highest, platform) => Math.max(highest, platform.cells.length), 1);
  const cellColumns = Math.ceil(Math.sqrt(cellCount));
  for (let pitch = MAX_PITCH; ; pitch--) {
    const isLabeled = pitch >= MIN_LABELED_PITCH;
    const padding = isLabeled ? 6 : 0, labelHeight = isLabeled ? 17 : 0, gap = isLabeled ? 7 : 2;
    const minTileWidth = Math.max(isLabeled ? 52 : 0, cellColumns * pitch + 2 * padding) + gap;
    const tileColumns = Math.max(1, Math.floor((width + gap) / minTileWidth));
    const tileWidth = isLabeled && platforms.length >= tileColumns ? (width + gap) / tileColumns : minTileWidth;
    const tileHeight = Math.ceil(cellCount / cellColumns) * pitch + labelHeight + 2 * padding + gap;
    const height = Math.ceil(platforms.length / tileColumns) * tileHeight;
    if (height <= TARGET_HEIGHT || pitch === MIN_PITCH) {
      const left = (tileWidth - gap - cellColumns * pitch) / 2 + (isLabeled ? 1 : 0);
      return { pitch, isLabeled, gap, cellColumns, tileColumns, tileWidth, tileHeight, height, left, top: padding + labelHeight };
    }
  }
}

function openCell(name) {
  if (name) location.hash = formatRoute({ cell: name, task: "", tenant: "" });
}

export class FleetMap {
  #container = document.getElementById("map");
  #canvas = this.#container.querySelector("canvas");
  #tooltip = document.getElementById("tooltip");
  #modeName = "Headroom";
  #platforms = [];
  #selectedName;
  #focusedName;
  #layout;

  constructor() {
    this.#canvas.addEventListener("pointermove", (event) => this.#showTooltip(this.#findCell(event), event));
    this.#canvas.addEventListener("keydown", (event) => this.#handleKey(event));
    this.#canvas.addEventListener("blur", () => {
      this.#focusedName = undefined;
      this.#tooltip.hidden = true;
    });
    this.#canvas.addEventListener("pointerleave", () => (this.#tooltip.hidden = true));
    this.#canvas.addEventListener("click", (event) => openCell(this.#findCell(event)?.name));
    document.getElementById("map-modes").addEventListener("click", ({ target }) => {
      if (target.matches("button")) this.#modeName = target.textContent;
      this.#draw();
    });
    new ResizeObserver(() => requestAnimationFrame(() => this.#draw())).observe(this.#container);
  }

  update(platforms, selectedName) {
    this.#platforms = platforms;
    this.#selectedName = selectedName;
    this.#draw();
  }

  #draw() {
    const width = this.#container.clientWidth;
    if (width === 0) return;
    const startTime = performance.now();
    const layout = (this.#layout = computeLayout(this.#platforms, width));
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = layout.height * devicePixelRatio;
    const context = this.#canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = "500 11px Inter, system-ui, sans-serif";
    this.#platforms.forEach((platform, index) =>
      this.#drawPlatform(context, platform, Math.round((index % layout.tileColumns) * layout.tileWidth), Math.floor(index / layout.tileColumns) * layout.tileHeight));
    this.#updateControls();
    performance.clearMeasures("draw-map");
    performance.measure("draw-map", { start: startTime });
  }

  #drawPlatform(context, platform, tileX, tileY) {
    const { pitch, isLabeled, gap, cellColumns, tileWidth, tileHeight, left, top } = this.#layout;
    if (isLabeled) {
      context.fillStyle = platform.inEclipse ? "#080b14" : "#1d2638";
      context.beginPath();
      context.roundRect(tileX, tileY, tileWidth - gap, tileHeight - gap, 6);
      context.fill();
      context.fillStyle = "#aab5ca";
      context.fillText(platform.name, tileX + left, tileY + 16, tileWidth - gap - 28);
      drawSunlight(context, tileX + tileWidth - gap - left - 4, tileY + 12, platform.inEclipse);
    }
    const size = pitch - (isLabeled ? 2 : pitch > 4 ? 1 : 0), getColor = MODES[this.#modeName].getColor;
    platform.cells.forEach((cell, index) => {
      const x = Math.round(tileX + left) + (index % cellColumns) * pitch, y = tileY + top + Math.floor(index / cellColumns) * pitch;
      context.fillStyle = HEALTH_COLORS[cell.state] ?? (cell.safetyAlarm ? ALARM_COLOR : getColor(cell));
      context.fillRect(x, y, size, size);
      if (isShort(cell) && !cell.safetyAlarm) {
        // The bar covers the share of the rating that the cell lacks.
        const availableShare = Math.min(cell.powerLimitWatts / (cell.ratedPowerWatts || 1), cell.heatLimitWatts / (cell.ratedHeatWatts || 1));
        context.fillStyle = SHORT_COLOR;
        context.fillRect(x, y, size, Math.max(1, Math.round(size * (1 - availableShare))));
      }
      if (cell.name === (this.#focusedName ?? this.#selectedName)) {
        context.strokeStyle = "#fff";
        context.lineWidth = 2;
        context.strokeRect(x, y, size, size);
      }
    });
  }

  #updateControls() {
    updateChildren(document.getElementById("map-modes"),
      Object.keys(MODES).map((name) => createElement("button", { "aria-pressed": name === this.#modeName }, name)));
    const entries = Object.entries({ ...MODES[this.#modeName].legend, "below its rating": SHORT_COLOR, "below the safety share": ALARM_COLOR, ...HEALTH_COLORS });
    updateChildren(document.getElementById("legend"), entries.map(([label, fill]) =>
      createElement("span", {}, createElement("svg", { width: 10, height: 10 }, createElement("rect", { width: 10, height: 10, rx: 2, fill })), formatEnum(label))));
  }

  #findCell({ offsetX, offsetY }) {
    const { pitch, cellColumns, tileColumns, tileWidth, tileHeight, left, top } = this.#layout;
    const tileColumn = Math.floor(offsetX / tileWidth);
    const column = Math.floor(((offsetX % tileWidth) - left) / pitch), row = Math.floor(((offsetY % tileHeight) - top) / pitch);
    if (tileColumn >= tileColumns || column < 0 || column >= cellColumns || row < 0) return undefined;
    return this.#platforms[Math.floor(offsetY / tileHeight) * tileColumns + tileColumn]?.cells[row * cellColumns + column];
  }

  // Left and right step through the cells, and up and down through the platforms.
  #handleKey(event) {
    if (event.key === "Enter") return openCell(this.#focusedName);
    const platformSize = this.#platforms[0]?.cells.length;
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -platformSize, ArrowDown: platformSize }[event.key];
    if (!step) return;
    event.preventDefault();
    const cells = this.#platforms.flatMap((platform) => platform.cells);
    const index = cells.findIndex(({ name }) => name === (this.#focusedName ?? this.#selectedName));
    const cell = cells[index < 0 ? 0 : Math.min(cells.length - 1, Math.max(0, index + step))];
    this.#focusedName = cell.name;
    this.#draw();
    this.#showTooltip(cell, { offsetX: 0, offsetY: this.#layout.height - 16 });
  }

  #showTooltip(cell, { offsetX, offsetY }) {
    this.#tooltip.hidden = !cell;
    if (!cell) return;
    this.#tooltip.textContent = [
      `${cell.name}, ${formatEnum(cell.state)}`,
      `Power ${formatBudget(cell.reservedPowerWatts, cell.powerLimitWatts)}`,
      `Heat ${formatBudget(cell.reservedHeatWatts, cell.heatLimitWatts)}`,
      `Jobs ${formatCount(cell.jobCount)}`,
      describeConditions(cell),
    ].filter(Boolean).join("\n");
    this.#tooltip.style.left = `${Math.min(offsetX + 14, this.#container.clientWidth - this.#tooltip.offsetWidth)}px`;
    this.#tooltip.style.top = `${offsetY + 16}px`;
  }
}

// Draws a disc for sunlight, and a crescent for eclipse.
function drawSunlight(context, x, y, inEclipse) {
  const fillDisc = (color, offset) => {
    context.fillStyle = color;
    context.beginPath();
    context.arc(x + offset, y - offset, 4, 0, 2 * Math.PI);
    context.fill();
  };
  fillDisc(inEclipse ? "#8794d6" : SUNLIT_COLOR, 0);
  if (inEclipse) fillDisc("#080b14", 2);
}
