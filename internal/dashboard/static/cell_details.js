// One cell's details.

import { callMethod, listTasks } from "./api.js";
import { createStepChart } from "./chart.js";
import { describeConditions, describeLimit } from "./conditions.js";
import { createCallButton, createElement, createFields, createHeading, createLink, createTable } from "./dom.js";
import { createBadge, formatBytes, formatPairs, formatQuantity, formatTime, formatWattHours, formatWatts } from "./format.js";
import { createCloseLink, createStateBadge, createTaskLink, describeGrant, LIVE_STATES } from "./tasks.js";

const MAX_LISTED_TASKS = 60;

function createActions({ name, state, draining, cordoned }) {
  const createAction = (label, question) => [createCallButton(label, question, `FleetService/${label}Cell`, { cell: name }), " "];
  return [
    (draining || cordoned) && createAction("Restore", `Return ${name} to service?`),
    !draining && !cordoned && state !== "CELL_STATE_LOST" && createAction("Cordon", `Start no new job on ${name}? Its jobs stay.`),
    !draining && createAction("Drain", `Move every job and every needed copy off ${name}?`),
  ];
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
  return [
    createHeading([name, " ", createBadge(cell.state)], createActions(cell), createCloseLink()),
    createFields({
      Power: `${formatWatts(cell.reservedPowerWatts)} of ${describeLimit(cell.powerLimitWatts, cell.ratedPowerWatts)}`,
      Heat: `${formatWatts(cell.reservedHeatWatts)} of ${describeLimit(cell.heatLimitWatts, cell.ratedHeatWatts)}`,
      Storage: `${formatBytes(cell.reservedStorageBytes)} of ${formatBytes(cell.storageBytes)}, copies of ${formatQuantity(cell.copyCount, "object")}`,
      "Work at risk": cell.jobCount && `${formatWattHours(cell.cellRiskWattHours)} with the cell, ${formatWattHours(cell.platformRiskWattHours)} with its platform`,
      Devices: cell.devices && `${cell.reservedDevices ?? 0} of ${cell.devices.count} ${cell.devices.kind}`,
      Labels: formatPairs(cell.labels),
      Conditions: describeConditions(cell),
      Quarantine: cell.quarantineReason,
      Maintenance: cell.maintenanceWindows?.map(({ start, end }) => createElement("div", {}, `${formatTime(start)} to ${formatTime(end)}`)),
      "No exec jobs": cell.execUnavailable,
      "Drain blocked": cell.drainBlockers?.map((blocker) => createElement("div", {}, blocker)),
    }),
    cell.timeline && [
      createChart("Power: reservations below the limit", "power", "reservedPowerWatts", "powerLimitWatts"),
      createChart("Heat: reservations below the limit", "heat", "reservedHeatWatts", "heatLimitWatts"),
    ],
    createElement("h3", {}, "Tasks"),
    createTable({ Task: createTaskLink, State: createStateBadge, Granted: describeGrant }, tasks, "No task is placed here."),
    nextPageToken && createLink({ view: "tasks", filterCell: name, page: "" }, "All tasks of this cell"),
  ];
}
