// What is wrong with a cell. The functions take a row of the fleet's summary, or the API's Cell.

import { formatClock, formatEnum, formatWatts } from "./format.js";

// A cell is short of a resource whose limit is more than a hundredth below its rating.
const isBelow = (limit = 0, rated = 0) => limit < 0.99 * rated;
const lacksPower = (cell) => isBelow(cell.powerLimitWatts, cell.ratedPowerWatts);
const lacksHeat = (cell) => isBelow(cell.heatLimitWatts, cell.ratedHeatWatts);
export const isShort = (cell) => lacksPower(cell) || lacksHeat(cell);

// The end of the planned gap that the cell is in, if it has one. Such a cell is not expected to be reachable.
export const getContactTime = (cell) => cell.contactAt || cell.outOfContact?.end;

// From the most severe. A cell that has none needs no attention.
const SEVERITY_TESTS = [
  (cell) => ["lost", "unreachable", "quarantined", "degraded"].includes(formatEnum(cell.state)) && !getContactTime(cell),
  (cell) => cell.safetyAlarm,
  (cell) => cell.sensorLost || cell.telemetryStale || cell.duplicateAgent,
  (cell) => formatEnum(cell.state) !== "ready" && !getContactTime(cell),
  (cell) => isShort(cell) && cell.slowedJobCount > 0,
  isShort,
];

export function listCellsBySeverity(cells) {
  const groups = SEVERITY_TESTS.map(() => []);
  for (const cell of cells) groups[SEVERITY_TESTS.findIndex((test) => test(cell))]?.push(cell);
  return groups.flat();
}

export function describeLimit(limitWatts, ratedWatts) {
  return isBelow(limitWatts, ratedWatts) ? `${formatWatts(limitWatts)}, rated ${formatWatts(ratedWatts)}` : formatWatts(limitWatts);
}

export function describeConditions(cell) {
  return [
    cell.ground && "on the ground",
    getContactTime(cell) && `out of contact until ${formatClock(getContactTime(cell))}`,
    cell.outOfContact && !getContactTime(cell) && "out of contact, and no contact is planned",
    cell.safeToSwitchOff && "safe to switch off",
    cell.safetyAlarm && "limit below the safety share",
    !cell.safetyAlarm && isShort(cell) && `short of ${[lacksPower(cell) && "power", lacksHeat(cell) && "heat"].filter(Boolean).join(" and ")}`,
    cell.sensorLost && "no sensor",
    cell.telemetryStale && "stale telemetry",
    cell.duplicateAgent && "a second agent uses its credentials",
    cell.missingCopyCount && !getContactTime(cell) && `copies to receive: ${cell.missingCopyCount}`,
    cell.inEclipse && "in eclipse",
  ].filter(Boolean).join(", ");
}
