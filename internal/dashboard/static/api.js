// Calls to the server that served the page. The token is kept for the lifetime of the tab.

import { synchronizeClock } from "./clock.js";
import { replaceEnumNames } from "./format.js";

const TOKEN_KEY = "umbra-token";
const CALL_TIMEOUT_MS = 15000, LOG_TAIL_BYTES = 2000;
// A filtered list may return empty pages, so one refresh reads a bounded number of them.
const MAX_PAGES_PER_LIST = 20;

export class CallError extends Error {
  constructor(httpStatus, message) {
    super(message);
    this.httpStatus = httpStatus;
  }
}

// The server has answered that the request itself is wrong, so it is no sign of an outage.
export const isRefusal = (error) => [400, 403, 404].includes(error.httpStatus);

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

async function fetchResponse(path, options = {}) {
  if (/[^!-~]/.test(getToken())) throw new CallError(401, "This is not a token: it has a character that no token has.");
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    signal: AbortSignal.timeout(CALL_TIMEOUT_MS),
  }).catch(() => {
    throw new CallError(0, "The server does not answer.");
  });
  synchronizeClock(response.headers.get("Date"));
  if (response.ok) return response;
  const isJSON = response.headers.get("Content-Type")?.includes("json");
  throw new CallError(response.status, replaceEnumNames(isJSON ? (await response.json()).message : await response.text()));
}

const fetchJSON = async (path, options) => (await fetchResponse(path, options)).json();

// Returns the last bytes of one of a task's logs, without a terminal's control sequences.
export async function getLogTail(tenant, requestId, stream) {
  const response = await fetchResponse(`/v1/logs?${new URLSearchParams({ tenant, request_id: requestId, stream, tail: LOG_TAIL_BYTES })}`);
  return (await response.text()).replace(/\x1b\[[0-?]*[ -/]*[@-~]/g, "");
}

export function callMethod(method, request = {}) {
  return fetchJSON(`/umbra.v1.${method}`, { method: "POST", body: JSON.stringify(request) });
}

export async function listTasks(filter, count, pageToken = "") {
  const tasks = [];
  for (let pageCount = 0; pageCount < MAX_PAGES_PER_LIST && tasks.length < count; pageCount++) {
    const page = await callMethod("TaskService/ListTasks", { filter, pageSize: count - tasks.length, pageToken });
    tasks.push(...(page.tasks ?? []));
    pageToken = page.nextPageToken ?? "";
    if (!pageToken) break;
  }
  return { tasks, nextPageToken: pageToken };
}

// The values of CellState, by number.
const CELL_STATES = ["UNSPECIFIED", "READY", "DRAINING", "DEGRADED", "UNREACHABLE", "LOST", "QUARANTINED", "CORDONED"];

export async function getFleet() {
  const { time, columns, rows } = await fetchJSON("fleet.json");
  const cells = [];
  const platforms = [];
  for (const row of rows) {
    const cell = {};
    columns.forEach((column, index) => (cell[column] = row[index]));
    cell.state = CELL_STATES[cell.state];
    if (platforms.at(-1)?.name !== cell.platform) platforms.push({ name: cell.platform, inEclipse: cell.inEclipse, cells: [] });
    platforms.at(-1).cells.push(cell);
    cells.push(cell);
  }
  return { time, cells, platforms };
}
