// The first screen: which cells are short of power or heat, which jobs that affects, and what a failure would cost.

import { describeConditions, describeLimit, getContactTime, isShort, listCellsBySeverity } from "./conditions.js";
import { createCard, createElement, createHeading, createLink, createTable } from "./dom.js";
import { createBadge, formatBudget, formatClock, formatCount, formatQuantity, formatWattHours } from "./format.js";
import { createCellLink } from "./tasks.js";

const PREVIEW_CELL_COUNT = 12, PAGE_CELL_COUNT = 200;

const sumColumn = (cells, column) => cells.reduce((sum, cell) => sum + cell[column], 0);
const findHighest = (items, getValue) => items.reduce((highest, item) => (getValue(item) > getValue(highest) ? item : highest), items[0]);

function createTile(label, value, note) {
  return createElement("div", { class: "card" }, createElement("span", { class: "muted" }, label), createElement("strong", {}, value), createElement("span", { class: "muted" }, note));
}

function createRiskTile({ cells, platforms }) {
  const getPlatformRisk = (platform) => sumColumn(platform.cells, "platformRiskWattHours");
  const cell = findHighest(cells, (candidate) => candidate.cellRiskWattHours), platform = findHighest(platforms, getPlatformRisk);
  if (!cell || getPlatformRisk(platform) === 0) return createTile("Work lost with a cell", "None", "no job has unsaved work");
  return createTile("Work lost with a cell", formatWattHours(cell.cellRiskWattHours), `at most, on ${cell.name}; ${formatWattHours(getPlatformRisk(platform))} with platform ${platform.name}`);
}

export function createTotals(fleet) {
  const { time, cells, platforms } = fleet;
  const outOfContactCount = cells.filter(getContactTime).length;
  const createBudgetTile = (label, reservedColumn, limitColumn) => {
    const reserved = sumColumn(cells, reservedColumn), limit = sumColumn(cells, limitColumn);
    return createTile(label, `${Math.round((100 * reserved) / (limit || 1))}%`, formatBudget(reserved, limit));
  };
  return [
    createTile("Need attention", formatCount(listCellsBySeverity(cells).length), `of ${formatQuantity(cells.length, "cell")}, as of ${formatClock(time)}${outOfContactCount > 0 ? `; ${formatCount(outOfContactCount)} out of contact` : ""}`),
    createTile("Short of power or heat", formatCount(cells.filter(isShort).length), `${formatQuantity(platforms.filter(({ inEclipse }) => inEclipse).length, "platform")} in eclipse`),
    createTile("Throttled or suspended", formatCount(sumColumn(cells, "slowedJobCount")), `of ${formatQuantity(sumColumn(cells, "jobCount"), "job")}`),
    createRiskTile(fleet),
    createBudgetTile("Power reserved", "reservedPowerWatts", "powerLimitWatts"),
    createBudgetTile("Heat reserved", "reservedHeatWatts", "heatLimitWatts"),
  ];
}

const CELL_COLUMNS = {
  Cell: (cell) => createCellLink(cell.name),
  State: (cell) => createBadge(cell.state),
  "Power limit": (cell) => describeLimit(cell.powerLimitWatts, cell.ratedPowerWatts),
  "Heat limit": (cell) => describeLimit(cell.heatLimitWatts, cell.ratedHeatWatts),
  Jobs: (cell) => [cell.jobCount, cell.slowedJobCount > 0 && `, ${cell.slowedJobCount} slowed`, cell.moveCount > 0 && `, ${cell.moveCount} moving`],
  Conditions: describeConditions,
};

export function createAttentionPreview({ cells }) {
  const affected = listCellsBySeverity(cells);
  const link = affected.length > PREVIEW_CELL_COUNT && createLink({ view: "cells", page: "" }, `Show all ${formatCount(affected.length)}`);
  return affected.length > 0 && createCard(createHeading("Cells that need attention", link), createTable(CELL_COLUMNS, affected.slice(0, PREVIEW_CELL_COUNT)));
}

export function createAttentionList({ cells }, route) {
  const affected = listCellsBySeverity(cells), first = route.page > 0 && route.page < affected.length ? Number(route.page) : 0, end = first + PAGE_CELL_COUNT;
  return createCard(
    createHeading("Cells that need attention", first > 0 && createLink({ page: "" }, "First page"), end < affected.length && createLink({ page: end }, "Next page")),
    createTable(CELL_COLUMNS, affected.slice(first, end), `${describeHealthyFleet(cells)} Forecast cuts are not listed.`));
}

function describeHealthyFleet(cells) {
  const count = cells.filter(getContactTime).length;
  return count > 0 ? `No cell needs attention. Out of contact as planned: ${formatQuantity(count, "cell")}.` : "Every cell is ready, at its rated limits.";
}
