// The lists of tasks.

import { callMethod, isRefusal, listTasks } from "./api.js";
import { getServerTime } from "./clock.js";
import { createCallButton, createCard, createElement, createHeading, createIdentifier, createLink, createTable } from "./dom.js";
import { createBadge, formatBytes, formatDistance, formatEnum, formatSeconds, formatShortfall, formatWatts } from "./format.js";

const addStatePrefix = (name) => `TASK_STATE_${name}`;
export const LIVE_STATES = ["PENDING", "RUNNING", "SUSPENDED", "MOVING"].map(addStatePrefix);
export const TASK_STATES = [...LIVE_STATES, ...["SUCCEEDED", "FAILED", "CANCELLED", "REJECTED"].map(addStatePrefix)];
const PAGE_SIZE = 50, PREVIEW_SIZE = 5, MAX_ESTIMATE_AGE_MS = 3000;

export const createTaskLink = (task) => createIdentifier(createLink({ tenant: task.tenant, task: task.requestId, cell: "" }, task.requestId));
export const createCellLink = (name) => name && createLink({ cell: name, task: "", tenant: "" }, name);
export const createCloseLink = () => createLink({ cell: "", task: "", tenant: "" }, "Close");

export const describeRequest = ({ spec = {} }) => `${formatWatts(spec.powerWatts)} for ${formatSeconds(spec.duration)}`;

// Without an estimate, the window is the last one that meets the deadline.
export const isUnplanned = (window, spec) => !window.reserved && Date.parse(window.end) === Date.parse(spec?.deadline);

export function describeWindow({ window }, { spec }) {
  if (!window?.start) return "unknown";
  if (window.unlikely) return "unlikely to run";
  if (!window.reserved && Date.parse(window.start) < getServerTime() - MAX_ESTIMATE_AGE_MS) return "the estimate is out of date";
  if (isUnplanned(window, spec)) return `not planned; ${formatDistance(window.start)} at the latest`;
  return `${formatDistance(window.start)}, ${window.reserved ? "reserved" : "estimated"}`;
}

// A bare shortfall reads as the fleet's, so any other cause is named too.
export function describeWait(reason = {}) {
  const shortfall = formatShortfall(reason);
  if (!shortfall) return reason.message;
  return reason.code.startsWith("REASON_CODE_INSUFFICIENT_") ? shortfall : `${formatEnum(reason.code)}; ${shortfall}`;
}

export const needsApproval = (task) => task.state === "TASK_STATE_PENDING" && task.decision?.outcome === "OUTCOME_NEEDS_APPROVAL";

export const isStarted = (task) => LIVE_STATES.includes(task.state) && task.state !== "TASK_STATE_PENDING";

// The record of a finished task may hold only its logs and outputs.
export const getCheckpoint = ({ state, checkpoint }) => (LIVE_STATES.includes(state) || checkpoint?.stateDigest ? checkpoint : undefined);

function getGrantedWatts({ state, lease = [], reservation = lease }) {
  // A running job is within a segment, even if the estimate of the server's time is just before it.
  const hasBegun = ({ start }) => state === "TASK_STATE_RUNNING" || Date.parse(start) <= getServerTime();
  return reservation.find((segment) => hasBegun(segment) && getServerTime() < Date.parse(segment.end))?.powerWatts ?? 0;
}

// The API calls a dispatched job suspended also before and after its planned run.
function getShownState(task) {
  const { state, dispatch, startedAt, decision, lease = [], reservation = lease } = task;
  if (state === "TASK_STATE_RUNNING") return getGrantedWatts(task) < task.spec?.powerWatts ? "THROTTLED" : state;
  if (state !== "TASK_STATE_SUSPENDED" || !dispatch) return state;
  if (!startedAt || Date.parse(dispatch.start) > getServerTime()) return "DISPATCHED";
  const hasRunEnded = !reservation.some(({ end }) => Date.parse(end) > getServerTime());
  return hasRunEnded && decision?.outcome?.startsWith("OUTCOME_ACCEPTED") ? "AWAITING_RESULT" : state;
}

export const createStateBadge = (task) => createBadge(getShownState(task));

export function describeGrant(task) {
  if (!isStarted(task)) return `none yet, ${formatWatts(task.spec.powerWatts)} requested`;
  const requested = formatWatts(task.spec.powerWatts);
  switch (getShownState(task)) {
    case "DISPATCHED": return `${requested} requested, from its start`;
    case "AWAITING_RESULT": return "its planned run has ended; the result is expected at contact";
    case "THROTTLED": case "TASK_STATE_SUSPENDED": return `${formatWatts(getGrantedWatts(task))} of ${requested}`;
    default: return requested;
  }
}

export function describeResumption(task) {
  const { lease = [], reservation = lease } = task;
  if (getShownState(task) !== "TASK_STATE_SUSPENDED") return "";
  return formatDistance(reservation.find(({ start, powerWatts }) => powerWatts && Date.parse(start) > getServerTime())?.start) || "when a cell has the power";
}

export function createApprovalButtons(task) {
  return ["Approve", "Deny"].map((label) => [
    createCallButton(label, `${label} ${task.requestId} of ${task.tenant}, ${describeRequest(task)}?`, "TaskService/ApproveTask",
      { tenant: task.tenant, requestId: task.requestId, approved: label === "Approve" }),
    " ",
  ]);
}

// A waiting task gets a new decision only when its plan changes, so the reason and the start of its last one may be old.
async function addOutlook(task) {
  const { outlook } = await callMethod("TaskService/ExplainTask", { tenant: task.tenant, requestId: task.requestId }).catch(() => ({}));
  return { ...task, outlook };
}

// Applies describe to the task's present outlook, or else to its last decision, whose age it then states.
function describeOutlook(task, describe) {
  return task.outlook ? describe(task.outlook, task) : `${formatDistance(task.decision.decidedAt)}: ${describe(task.decision, task)}`;
}

// The viewer's role decides which links and buttons exist. The server decides what they may do.
function defineLists(viewer) {
  const createCell = (name) => (viewer.isOperator ? createCellLink(name) : name);
  const identity = { Task: createTaskLink, ...(!viewer.tenant && { Tenant: (task) => createIdentifier(task.tenant) }) };
  const request = { Request: describeRequest, Priority: (task) => formatEnum(task.spec?.priority ?? "standard"), Deadline: (task) => formatDistance(task.spec?.deadline) };
  const checkpoint = { "Last checkpoint": (task) => formatDistance(getCheckpoint(task)?.committedAt) || "none" };
  return {
    tasks: {
      title: "Tasks", emptyText: "No task matches.", filter: {},
      columns: { ...identity, State: createStateBadge, Cell: (task) => createCell(task.cell), ...request, ...checkpoint, Decision: (task) => LIVE_STATES.includes(task.state) && formatEnum(task.decision?.outcome) },
    },
    backlog: {
      title: "Deferred backlog", emptyText: "No task is deferred.", filter: { states: LIVE_STATES, outcomes: ["OUTCOME_DEFERRED"] },
      completeTask: addOutlook,
      columns: { ...identity, ...request, Start: (task) => describeOutlook(task, describeWindow), "Waits for": (task) => describeOutlook(task, ({ reason }) => describeWait(reason)) },
    },
    slowed: {
      title: "Throttled and suspended jobs", emptyText: "No job is throttled or suspended.", filter: { slowed: true },
      columns: {
        ...identity, Cell: (task) => createCell(task.cell), State: createStateBadge, Granted: describeGrant, Resumes: describeResumption,
        "Last decision": (task) => describeOutlook(task, ({ reason }) => reason?.message),
      },
    },
    approvals: {
      title: "Approval queue", emptyText: "No task needs approval.", filter: { states: ["TASK_STATE_PENDING"], outcomes: ["OUTCOME_NEEDS_APPROVAL"] },
      // The buttons come second, so that a narrow screen shows them.
      columns: { Task: createTaskLink, ...(!viewer.tenant && { Verdict: createApprovalButtons }), ...identity, ...request },
    },
    moves: {
      title: "Moves in flight", emptyText: "No job is moving.", filter: { states: ["TASK_STATE_MOVING"] },
      columns: {
        ...identity, From: (task) => createCell(task.cell), To: (task) => createCell(task.move?.targetCell) || "storage",
        "State size": (task) => formatBytes(task.spec?.stateBytes), Begun: (task) => formatDistance(task.move?.startedAt), ...checkpoint,
      },
    },
  };
}

function parseRouteFilter(viewer, { filterTenant, filterId, filterLabel, filterState, filterCell }) {
  const [labelKey, ...labelValue] = (filterLabel ?? "").split("=");
  return {
    tenant: viewer.tenant ? undefined : filterTenant, cell: filterCell, requestIdSubstring: filterId, states: filterState && [filterState],
    labels: filterLabel && { [labelKey]: labelValue.join("=") },
  };
}

async function loadTasks({ filter, completeTask = (task) => task }, count, pageToken) {
  const { tasks, nextPageToken } = await listTasks(filter, count, pageToken);
  return { tasks: await Promise.all(tasks.map(completeTask)), nextPageToken };
}

export async function loadTaskList(viewer, name, route) {
  const list = defineLists(viewer)[name], { title, emptyText, columns } = list;
  if (name === "tasks") list.filter = parseRouteFilter(viewer, route);
  const { tasks, nextPageToken, refusal } = await loadTasks(list, PAGE_SIZE, route.page).catch((error) => (isRefusal(error) ? { refusal: error } : Promise.reject(error)));
  if (refusal) {
    return createCard(createHeading(title, createElement("a", { href: `#view=${name}` }, "Show all")),
      createElement("p", { class: "error" }, `The filter or the page in this address is invalid: ${refusal.message}`));
  }
  return createCard(
    createHeading(route.filterCell ? `${title} of ${route.filterCell}` : title,
      route.page && createLink({ page: "" }, "First page"), nextPageToken && createLink({ page: nextPageToken }, "Next page")),
    createTable(columns, tasks, nextPageToken ? "No match among the tasks read so far. The next page continues the search." : emptyText));
}

// Returns the first tasks of a list, or nothing if it is empty.
export async function loadTaskPreview(viewer, name) {
  const list = defineLists(viewer)[name], { title, columns } = list;
  const { tasks } = await loadTasks(list, PREVIEW_SIZE);
  return tasks.length > 0 && createCard(createHeading(title, createLink({ view: name }, "Show all")), createTable(columns, tasks));
}
