// Formatting of API values. The JSON mapping omits zeros and sends 64-bit integers as strings.

import { getServerTime } from "./clock.js";
import { createElement } from "./dom.js";

function formatScaled(value, threshold, unit) {
  let amount = Number(value ?? 0);
  const prefixes = ["", "k", "M", "G", "T"];
  while (prefixes.length > 1 && amount >= 1000 * threshold) {
    amount /= 1000;
    prefixes.shift();
  }
  return `${amount.toLocaleString("en", { maximumFractionDigits: amount < 10 ? 2 : amount < 100 ? 1 : 0 })} ${prefixes[0]}${unit}`;
}

export const formatWatts = (watts) => formatScaled(watts, 10, "W");
export const formatWattHours = (wattHours) => formatScaled(wattHours, 10, "Wh");
export const formatBytes = (byteCount) => formatScaled(byteCount, 1, "B");
export const formatCount = (count) => Number(count ?? 0).toLocaleString("en");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
export const formatCommand = (words = []) => words.map((word) => (/^[\w@%+=:,./-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`)).join(" ");
export const formatBudget = (reservedWatts, limitWatts) => `${formatWatts(reservedWatts)} of ${formatWatts(limitWatts)}`;

// The date is omitted if it is today's.
export function formatClock(time) {
  const [date, clock] = new Date(time).toISOString().split("T");
  return `${new Date(getServerTime()).toISOString().startsWith(date) ? "" : `${date} `}${clock.slice(0, 8)} UTC`;
}

export function formatSeconds(value) {
  const seconds = Math.round(parseFloat(value ?? 0));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(1)} d`;
}

export function formatDistance(timestamp) {
  if (!timestamp) return "";
  const seconds = Math.round((Date.parse(timestamp) - getServerTime()) / 1000);
  if (seconds === 0) return "now";
  return seconds > 0 ? `in ${formatSeconds(seconds)}` : `${formatSeconds(-seconds)} ago`;
}

export const formatTime = (timestamp) => timestamp && `${timestamp.slice(0, 19).replace("T", " ")} UTC (${formatDistance(timestamp)})`;

const getShortName = (value = "") => value.replace(/^(TASK_STATE|TASK_PHASE|CELL_STATE|OUTCOME|PRIORITY|REASON_CODE|RESOURCE|CHANGE_KIND|ROLE)_/, "").toLowerCase();

export const formatEnum = (value) => getShortName(value).replaceAll("_", " ");
export const replaceEnumNames = (message = "") => message.replace(/\b(TASK_STATE|CELL_STATE|OUTCOME|PRIORITY|REASON_CODE|ROLE)_[A-Z_]+/g, formatEnum);
export const createBadge = (value) => createElement("span", { class: `badge ${getShortName(value)}` }, formatEnum(value));

export function formatShortfall({ resource, requested, available } = {}) {
  if (!resource) return "";
  const format = {
    power: formatWatts, heat: formatWatts, storage: formatBytes, memory: formatBytes, time: formatSeconds,
    bandwidth: (rate) => `${formatBytes(rate)}/s`,
    energy: (wattSeconds = 0) => formatWattHours(wattSeconds / 3600),
  }[getShortName(resource)] ?? formatCount;
  return `${formatEnum(resource)}: ${format(requested)} requested, ${format(available)} available`;
}

export const formatPairs = (map = {}) => Object.entries(map).map((pair) => pair.join("=")).join(", ");
