// One task: what it waits for now, its logs and its decision history.

import { callMethod, getLogTail } from "./api.js";
import { createStepChart } from "./chart.js";
import { createElement, createFields, createHeading } from "./dom.js";
import {
  createBadge, formatBytes, formatPairs, formatCommand, formatCount, formatDistance, formatEnum, formatQuantity, formatSeconds, formatShortfall, formatTime,
  formatWattHours, formatWatts,
} from "./format.js";
import {
  createApprovalButtons, createCellLink, createCloseLink, createStateBadge, describeGrant, describeRequest, describeResumption, describeWait, describeWindow,
  getCheckpoint, isStarted, isUnplanned, LIVE_STATES, needsApproval,
} from "./tasks.js";

function describeCheckpoint(task, holders) {
  const checkpoint = getCheckpoint(task);
  if (!checkpoint?.committedAt) return task.startedAt && (LIVE_STATES.includes(task.state) ? "none yet" : "none");
  return formatDistance(checkpoint.committedAt) + (holders ? `, ${formatBytes(checkpoint.sizeBytes)} verified on ${holders.join(", ")}` : "");
}

function describeUsage({ energyWattHours, measuredEnergyWattHours, transferredBytes, moveCount = 0, cpuTime, throttledTime, peakMemoryBytes }) {
  return [
    formatWattHours(energyWattHours), measuredEnergyWattHours && `${formatWattHours(measuredEnergyWattHours)} drawn`,
    cpuTime && `${formatSeconds(cpuTime)} of CPU time`, throttledTime && `${formatSeconds(throttledTime)} throttled`,
    peakMemoryBytes && `${formatBytes(peakMemoryBytes)} peak memory`,
    `${formatBytes(transferredBytes)} transferred`, formatQuantity(moveCount, "move"),
  ].filter(Boolean).join(", ");
}

function describePrediction({ duration, powerWatts, similarJobCount }) {
  const source = similarJobCount ? `from ${formatQuantity(similarJobCount, "similar job")}` : powerWatts ? "from the tenant's other jobs" : "as a trial";
  return [duration && formatSeconds(duration), powerWatts && formatWatts(powerWatts), source].filter(Boolean).join(", ");
}

// A job that a signal ends has 128 plus the signal's number as its exit code. A program can also exit with that code.
const SIGNAL_NAMES = ["HUP", "INT", "QUIT", "ILL", "TRAP", "ABRT", "BUS", "FPE", "KILL", "USR1", "SEGV", "USR2", "PIPE", "ALRM", "TERM"];
const describeSignal = (exitCode) => SIGNAL_NAMES[exitCode - 129] && `SIG${SIGNAL_NAMES[exitCode - 129]}`;

function describeRisk({ lossWithCell, lossWithPlatform }) {
  return lossWithPlatform && `${formatSeconds(lossWithCell)} with its cell, ${formatSeconds(lossWithPlatform)} with its platform`;
}

function describeRetries({ maxAttempts, retryBackoff, retryExitCodes, memoryBytes, maxMemoryBytes }) {
  return maxAttempts > 1 && [
    formatQuantity(maxAttempts, "attempt"), retryBackoff && `a backoff from ${formatSeconds(retryBackoff)}`, retryExitCodes && `after the exit codes ${retryExitCodes.join(" ")}`,
    Number(maxMemoryBytes) >= Number(memoryBytes) && `${formatBytes(memoryBytes)} of memory and up to ${formatBytes(maxMemoryBytes)}`,
  ].filter(Boolean).join(", ");
}

function describeVerdict({ verdict }) {
  return verdict && `${verdict.approved ? "Approved" : "Denied"} by ${verdict.approver}, ${formatDistance(verdict.decidedAt)}`;
}

function describeSuggestion({ powerWatts, deadline } = {}) {
  // The rounding keeps each suggestion sufficient.
  const roundedDeadline = deadline && new Date(Math.ceil(Date.parse(deadline) / 1000) * 1000).toISOString();
  return [powerWatts && `a draw of ${formatWatts(Math.floor(powerWatts) || powerWatts)}`, deadline && `a deadline of ${formatTime(roundedDeadline)}`].filter(Boolean).join(", or ");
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

function createHistory(task, decisions) {
  // A leader of an earlier release records a verdict only in the task.
  const isAnswered = ({ outcome, decidedAt }) => outcome === "OUTCOME_NEEDS_APPROVAL" && Date.parse(decidedAt) <= Date.parse(task.verdict.decidedAt);
  const isUnlisted = task.verdict && !decisions.some(({ verdict }) => verdict?.decidedAt === task.verdict.decidedAt);
  const unlistedIndex = isUnlisted ? decisions.findLastIndex(isAnswered) + 1 : -1;
  const items = decisions.flatMap((decision, index) => {
    const verdictText = describeVerdict(index === unlistedIndex ? task : decision);
    return [...(verdictText ? [createElement("li", {}, verdictText)] : []), createDecisionItem(decision)];
  });
  // A cancellation is no decision.
  if (task.state === "TASK_STATE_CANCELLED") items.push(createElement("li", {}, `Cancelled ${formatDistance(task.finishedAt)}`));
  return createElement("ol", { class: "history" }, items.reverse());
}

const LOG_TITLES = { stdout: "End of the output", stderr: "End of the error output" }, MAX_LOG_WAIT_MS = 500;
// The log tails of the task in the panel, and their read in progress, which may outlast several refreshes.
let logs = {};

// An approver may not read logs, and a cell may be out of reach. Neither hides or delays the rest of the task.
async function loadLogs(viewer, { tenant, requestId, spec, startedAt }) {
  if (!spec?.exec || !startedAt || !(viewer.isOperator || viewer.tenant)) return [];
  if (logs.viewer !== viewer || logs.tenant !== tenant || logs.requestId !== requestId) logs = { viewer, tenant, requestId, texts: { stdout: "Loading…" } };
  const current = logs;
  current.reading ??= Promise.all(Object.keys(LOG_TITLES).map(async (stream) => {
    current.texts[stream] = await getLogTail(tenant, requestId, stream).catch((error) => `Not available: ${error.message}`);
  })).then(() => delete current.reading);
  await Promise.race([current.reading, new Promise((resolve) => setTimeout(resolve, MAX_LOG_WAIT_MS))]);
  return Object.entries(LOG_TITLES).map(([stream, title]) => current.texts[stream] && [createElement("h3", {}, title), createElement("pre", {}, current.texts[stream])]);
}

export async function loadTaskDetails(viewer, tenant, requestId) {
  const [{ task, outlook, holders }, { decisions = [] }] =
    await Promise.all(["ExplainTask", "ListDecisions"].map((method) => callMethod(`TaskService/${method}`, { tenant, requestId })));
  const { spec = {} } = task;
  const isWaiting = LIVE_STATES.includes(task.state) && outlook?.outcome === "OUTCOME_DEFERRED";
  const lacksFinish = (isWaiting && outlook.window?.unlikely) || (task.state === "TASK_STATE_PENDING" && outlook?.window && isUnplanned(outlook.window, spec));
  const isUnreachable = LIVE_STATES.includes(task.state) && outlook?.reason?.code === "REASON_CODE_CELL_UNREACHABLE";
  return [
    createHeading([task.requestId, " ", createStateBadge(task)], !viewer.tenant && needsApproval(task) && createApprovalButtons(task), createCloseLink()),
    createFields({
      Warning: isUnreachable && outlook.reason.message,
      Tenant: task.tenant,
      Request: `${describeRequest(task)}, ${formatEnum(spec.priority ?? "standard")} priority`,
      Predicted: task.prediction && describePrediction(task.prediction),
      Phase: task.phase !== "TASK_PHASE_EXECUTING" && formatEnum(task.phase),
      Granted: isStarted(task) && describeGrant(task),
      Resumes: describeResumption(task),
      "Waits for": isWaiting && describeWait(outlook.reason),
      "Would fit": isWaiting && describeSuggestion(outlook.suggestion),
      Command: formatCommand(spec.exec?.command),
      Labels: formatPairs(spec.labels),
      Group: spec.group,
      "Needed by": formatTime(task.neededBy),
      Requeued: task.requeueCount && formatQuantity(task.requeueCount, "time"),
      "Runs without": task.failedDependencies?.join(", "),
      Retries: describeRetries(spec),
      "Kept on failure": spec.failurePaths?.join(", "),
      Requires: formatPairs(spec.requirements),
      Devices: formatPairs(spec.resources),
      Deadline: formatTime(spec.deadline),
      Start: task.state === "TASK_STATE_PENDING" ? describeWindow(outlook ?? task.decision, task) : formatTime(task.startedAt ?? task.dispatch?.start),
      Partner: task.dispatch?.partnerCell,
      Finish: !isUnreachable && !lacksFinish && (isStarted(task) && outlook?.window?.end && !outlook.window.reserved && !task.lease
        ? "Not planned: part of its work has no reservation" : formatTime(task.finishedAt ?? outlook?.window?.end)),
      Cell: viewer.isOperator ? createCellLink(task.cell) : task.cell,
      "Moving to": task.move?.targetCell,
      Checkpoint: describeCheckpoint(task, holders),
      "Would lose": describeRisk(task),
      Usage: task.startedAt && describeUsage(task),
      Attempts: task.failedAttempts && `${formatCount(task.failedAttempts)} of ${formatCount(spec.maxAttempts)} failed`,
      Failure: task.failure,
      "Possible signal": describeSignal(task.exitCode),
      "Exit code": !task.failure?.includes("exit_code") && task.exitCode >= 0 && task.exitCode.toString(),
    }),
    await loadLogs(viewer, task),
    task.reservation && [createElement("h3", {}, "Reserved power"), createStepChart("power", listProfileSteps(task.reservation))],
    task.lease && [createElement("h3", {}, "Leased power"), createStepChart("power", listProfileSteps(task.lease))],
    createElement("h3", {}, "Decisions, newest first"),
    createHistory(task, decisions),
  ];
}
