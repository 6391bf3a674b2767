// The fleet's totals, the cells that need attention, and one cell's details.

import { callMethod, listTasks } from "./api.js";
import { createStepChart } from "./chart.js";
import { createCallButton, createElement, createFields, createHeading, createLink, createTable } from "./dom.js";
import { createBadge, formatBudget, formatBytes, formatCount, formatWatts } from "./format.js";
import { createCellLink, createCloseLink, createTaskLink, LIVE_STATES } from "./tasks.js";

const MAX_LISTED_CELLS = 8, MAX_LISTED_TASKS = 30;

const needsAttention = (cell) => cell.state !== "READY" || cell.safetyAlarm || cell.telemetryStale || cell.sensorLost;

function describeConditions(cell) {
  return [
    cell.safetyAlarm && "limit below the safety share",
    cell.sensorLost && "no sensor",
    cell.telemetryStale && "stale telemetry",
    cell.missingCopyCount && `copies to receive: ${cell.missingCopyCount}`,
    cell.inEclipse && "in eclipse",
  ].filter(Boolean).join(", ");
}

export function createTotals({ time, cells, platforms }) {
  const sumColumn = (column) => cells.reduce((sum, cell) => sum + cell[column], 0);
  const createTile = (label, value, note) =>
    createElement("div", { class: "card" }, createElement("span", { class: "muted" }, label), createElement("strong", {}, value), createElement("span", { class: "muted" }, note));
  const createBudgetTile = (label, reserved, limit) => createTile(label, `${Math.round((100 * reserved) / (limit || 1))}%`, formatBudget(reserved, limit));
  return [
    createBudgetTile("Power reserved", sumColumn("reservedPowerWatts"), sumColumn("powerLimitWatts")),
    createBudgetTile("Heat reserved", sumColumn("reservedHeatWatts"), sumColumn("heatLimitWatts")),
    createTile("Jobs", formatCount(sumColumn("jobCount")), `on ${formatCount(cells.filter((cell) => cell.jobCount > 0).length)} cells`),
    createTile("In eclipse", formatCount(platforms.filter((platform) => platform.inEclipse).length), `of ${formatCount(platforms.length)} platforms`),
    createTile("Need attention", formatCount(cells.filter(needsAttention).length), `of ${formatCount(cells.length)} cells, as of ${new Date(time).toLocaleTimeString("en-GB", { timeZone: "UTC" })}`),
  ];
}

export function createAttentionList({ cells }) {
  const affected = cells.filter(needsAttention);
  const columns = {
    Cell: (cell) => createCellLink(cell.name), State: (cell) => createBadge(cell.state),
    Jobs: (cell) => cell.jobCount, Moves: (cell) => cell.moveCount, Conditions: describeConditions,
  };
  const note = affected.length > MAX_LISTED_CELLS && createElement("span", { class: "muted" }, `first ${MAX_LISTED_CELLS} of ${formatCount(affected.length)}`);
  return affected.length > 0 &&
    createElement("section", { class: "card" }, createHeading("Cells that need attention", note), createTable(columns, affected.slice(0, MAX_LISTED_CELLS)));
}

export async function loadCellDetails(name) {
  const [{ cell }, { tasks, nextPageToken }] = await Promise.all([
    callMethod("FleetService/GetCell", { cell: name }),
    listTasks({ cell: name, states: LIVE_STATES }, MAX_LISTED_TASKS),
  ]);
  const createChart = (title, resource, reservedKey, limitKey) => [
    createElement("h3", {}, title),
    createStepChart(resource, cell.timeline.map((step) => ({ start: step.start, reserved: step[reservedKey] ?? 0, limit: step[limitKey] ?? 0 }))),
  ];
  const action = cell.state === "CELL_STATE_DRAINING"
    ? createCallButton("Restore", `Return ${name} to service?`, "FleetService/RestoreCell", { cell: name })
    : createCallButton("Drain", `Move every job and every needed copy off ${name}?`, "FleetService/DrainCell", { cell: name });
  return [
    createHeading([name, " ", createBadge(cell.state)], action, createCloseLink()),
    createFields({
      Power: formatBudget(cell.reservedPowerWatts, cell.powerLimitWatts),
      Heat: formatBudget(cell.reservedHeatWatts, cell.heatLimitWatts),
      Storage: `${formatBytes(cell.reservedStorageBytes)} of ${formatBytes(cell.storageBytes)}, ${formatCount(cell.copyCount)} needed copies`,
      Conditions: describeConditions(cell),
      "No exec jobs": cell.execUnavailable,
      "Drain blocked": cell.drainBlockers?.map((blocker) => createElement("div", {}, blocker)),
    }),
    cell.timeline && [
      createChart("Power: reservations below the limit", "power", "reservedPowerWatts", "powerLimitWatts"),
      createChart("Heat: reservations below the limit", "heat", "reservedHeatWatts", "heatLimitWatts"),
    ],
    createElement("h3", {}, "Tasks"),
    createTable({ Task: createTaskLink, State: (task) => createBadge(task.state), Power: (task) => formatWatts(task.spec?.powerWatts) }, tasks, "No task is placed here."),
    nextPageToken && createLink({ view: "tasks", filterCell: name, page: "" }, "All tasks of this cell"),
  ];
}
