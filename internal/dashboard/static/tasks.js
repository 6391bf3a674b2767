// The lists of tasks, and one task's details with its decision history.

import { callMethod, listTasks } from "./api.js";
import { createStepChart } from "./chart.js";
import { createCallButton, createElement, createFields, createHeading, createLink, createTable } from "./dom.js";
import {
  createBadge, formatBytes, formatCount, formatDistance, formatEnum, formatSeconds, formatShortfall, formatTime, formatWattHours, formatWatts,
} from "./format.js";

const addStatePrefix = (name) => `TASK_STATE_${name}`;
export const LIVE_STATES = ["PENDING", "RUNNING", "SUSPENDED", "MOVING"].map(addStatePrefix);
export const TASK_STATES = [...LIVE_STATES, ...["SUCCEEDED", "FAILED", "CANCELLED", "REJECTED"].map(addStatePrefix)];
const PAGE_SIZE = 50, PREVIEW_SIZE = 5;

export const createTaskLink = (task) => createLink({ tenant: task.tenant, task: task.requestId, cell: "" }, task.requestId);
export const createCellLink = (name) => name && createLink({ cell: name, task: "", tenant: "" }, name);
export const createCloseLink = () => createLink({ cell: "", task: "", tenant: "" }, "Close");

const describeRequest = ({ spec = {} }) => `${formatWatts(spec.powerWatts)} for ${formatSeconds(spec.duration)}`;
const describeWindow = ({ window }) => (window?.start ? `${formatDistance(window.start)}, ${window.reserved ? "reserved" : "estimated"}` : "unknown");
const needsApproval = (task) => task.state === "TASK_STATE_PENDING" && task.decision?.outcome === "OUTCOME_NEEDS_APPROVAL";

function createApprovalButtons(task) {
  return ["Approve", "Deny"].map((label) => [
    createCallButton(label, `${label} ${task.requestId} of ${task.tenant}, ${describeRequest(task)}?`, "TaskService/ApproveTask",
      { tenant: task.tenant, requestId: task.requestId, approved: label === "Approve" }),
    " ",
  ]);
}

// The viewer's role decides which links and buttons exist. The server decides what they may do.
function defineLists(viewer) {
  const createCell = (name) => (viewer.isOperator ? createCellLink(name) : name);
  const identity = { Task: createTaskLink, ...(!viewer.tenant && { Tenant: (task) => task.tenant }) };
  const request = { Request: describeRequest, Priority: (task) => formatEnum(task.spec?.priority ?? "standard"), Deadline: (task) => formatDistance(task.spec?.deadline) };
  const checkpoint = { "Last checkpoint": (task) => formatDistance(task.checkpoint?.committedAt) || "none" };
  return {
    tasks: {
      title: "Tasks", emptyText: "No task matches.", filter: {},
      columns: { ...identity, State: (task) => createBadge(task.state), Cell: (task) => createCell(task.cell), ...request, ...checkpoint, Decision: (task) => formatEnum(task.decision?.outcome) },
    },
    backlog: {
      title: "Deferred backlog", emptyText: "No task is deferred.", filter: { states: LIVE_STATES, outcomes: ["OUTCOME_DEFERRED"] },
      columns: { ...identity, ...request, Start: (task) => describeWindow(task.decision), "Waits for": (task) => formatShortfall(task.decision.reason) || task.decision.reason?.message },
    },
    approvals: {
      title: "Approval queue", emptyText: "No task needs approval.", filter: { states: ["TASK_STATE_PENDING"], outcomes: ["OUTCOME_NEEDS_APPROVAL"] },
      columns: { ...identity, ...request, ...(!viewer.tenant && { Verdict: createApprovalButtons }) },
    },
    moves: {
      title: "Moves in flight", emptyText: "No job is moving.", filter: { states: ["TASK_STATE_MOVING"] },
      columns: {
        ...identity, From: (task) => createCell(task.cell), To: (task) => createCell(task.move?.targetCell) || "storage",
        State: (task) => formatBytes(task.spec?.stateBytes), Begun: (task) => formatDistance(task.move?.startedAt), ...checkpoint,
      },
    },
  };
}

function parseRouteFilter({ filterTenant, filterId, filterLabel, filterState, filterCell }) {
  const [labelKey, ...labelValue] = (filterLabel ?? "").split("=");
  return {
    tenant: filterTenant, cell: filterCell, requestIds: filterId && [filterId], states: filterState && [filterState],
    labels: filterLabel && { [labelKey]: labelValue.join("=") },
  };
}

export async function loadTaskList(viewer, name, route) {
  const { title, emptyText, filter, columns } = defineLists(viewer)[name];
  const { tasks, nextPageToken } = await listTasks(name === "tasks" ? parseRouteFilter(route) : filter, PAGE_SIZE, route.page);
  return createElement("section", { class: "card" },
    createHeading(route.filterCell ? `${title} of ${route.filterCell}` : title,
      route.page && createLink({ page: "" }, "First page"), nextPageToken && createLink({ page: nextPageToken }, "Next page")),
    createTable(columns, tasks, nextPageToken ? "No match among the tasks read so far. The next page continues the search." : emptyText));
}

// Returns the first tasks of a list, or nothing if it is empty.
export async function loadTaskPreview(viewer, name) {
  const { title, filter, columns } = defineLists(viewer)[name];
  const { tasks } = await listTasks(filter, PREVIEW_SIZE);
  return tasks.length > 0 && createElement("section", { class: "card" }, createHeading(title, createLink({ view: name }, "Show all")), createTable(columns, tasks));
}

function describeCheckpoint({ checkpoint, epoch }) {
  if (!checkpoint?.committedAt) return epoch && "none yet";
  const copies = checkpoint.holders ? `, ${formatBytes(checkpoint.sizeBytes)} verified on ${checkpoint.holders.join(", ")}` : "";
  return `${formatDistance(checkpoint.committedAt)}${copies}`;
}

function describeSuggestion({ powerWatts, deadline } = {}) {
  return [powerWatts && `a draw of ${formatWatts(powerWatts)}`, deadline && `a deadline of ${formatTime(deadline)}`].filter(Boolean).join(", or ");
}

function createDecisionItem(decision) {
  const notes = [
    formatShortfall(decision.reason),
    ...(decision.changes ?? []).map((change) => formatEnum(change.kind)),
    decision.cell && `on ${decision.cell}`,
    describeSuggestion(decision.suggestion) && `would fit with ${describeSuggestion(decision.suggestion)}`,
  ];
  return createElement("li", {},
    createBadge(decision.outcome), createElement("span", { class: "muted" }, ` version ${decision.version}, ${formatDistance(decision.decidedAt)}`),
    createElement("div", {}, decision.reason?.message),
    createElement("div", { class: "muted" }, notes.filter(Boolean).join("; ")));
}

function listProfileSteps(segments) {
  const steps = segments.flatMap((segment, index) => [
    { start: segment.start, reserved: segment.powerWatts ?? 0 },
    ...(segments[index + 1]?.start === segment.end ? [] : [{ start: segment.end, reserved: 0 }]),
  ]);
  return [{ start: segments[0].start, reserved: 0 }, ...steps];
}

export async function loadTaskDetails(viewer, tenant, requestId) {
  const [{ task }, { decisions = [] }] = await Promise.all(["GetTask", "ListDecisions"].map((method) => callMethod(`TaskService/${method}`, { tenant, requestId })));
  const { spec = {} } = task;
  return [
    createHeading([task.requestId, " ", createBadge(task.state)], !viewer.tenant && needsApproval(task) && createApprovalButtons(task), createCloseLink()),
    createFields({
      Tenant: task.tenant,
      Request: `${describeRequest(task)}, ${formatEnum(spec.priority ?? "standard")} priority`,
      Command: spec.exec?.command?.join(" "),
      Labels: Object.entries(spec.labels ?? {}).map((pair) => pair.join("=")).join(", "),
      Deadline: formatTime(spec.deadline),
      Start: task.state === "TASK_STATE_PENDING" ? describeWindow(task.decision) : formatTime(task.startedAt),
      Finish: formatTime(task.finishedAt ?? task.decision?.window?.end),
      Cell: viewer.isOperator ? createCellLink(task.cell) : task.cell,
      "Moving to": task.move?.targetCell,
      Checkpoint: describeCheckpoint(task),
      Usage: task.epoch && `${formatWattHours(task.energyWattHours)}, ${formatBytes(task.transferredBytes)} transferred, ${formatCount(task.moveCount)} moves`,
      Failure: task.failure,
      "Exit code": task.exitCode?.toString(),
    }),
    task.reservation && [createElement("h3", {}, "Reserved power"), createStepChart("power", listProfileSteps(task.reservation))],
    createElement("h3", {}, "Decisions, newest first"),
    createElement("ol", { class: "history" }, decisions.reverse().map(createDecisionItem)),
  ];
}
