// A tenant's schedules and webhooks.

import { callMethod, listTasks } from "./api.js";
import { getServerTime } from "./clock.js";
import { createCard, createElement, createHeading, createLink, createTable } from "./dom.js";
import { formatDistance, formatEnum, formatPairs, formatTime } from "./format.js";
import { createTaskLink } from "./tasks.js";

function describeTrigger({ cron, timeZone, orbitPlatform, artifactLabels }) {
  if (cron) return `${cron} (${timeZone})`;
  return orbitPlatform ? `Each orbit of ${orbitPlatform}` : ["Each artifact with ", formatPairs(artifactLabels)];
}

const createError = (text) => createElement("span", { class: "error" }, text);

function describeRun(run) {
  if (!run) return "None yet";
  return [formatDistance(run.startedAt), run.skipped && ", skipped", run.error && [", ", createError(run.error)]];
}

function describeNextRun({ nextTime, overlap }) {
  const isDelayed = overlap === "OVERLAP_POLICY_WAIT" && Date.parse(nextTime) < getServerTime() - 2000;
  return [formatTime(nextTime), isDelayed && ", waits for the previous run"];
}

// A schedule records only the submission of its runs. The last run may not have ended, so the one before counts too.
async function addFailedTask(schedule) {
  for (const { id } of (schedule.recentRuns ?? []).filter(({ skipped }) => !skipped).slice(-2).reverse()) {
    const { tasks } = await listTasks({ labels: { schedule: schedule.name, run: id }, states: ["TASK_STATE_FAILED", "TASK_STATE_REJECTED"] }, 1);
    if (tasks.length > 0) return { ...schedule, failedTask: tasks[0] };
  }
  return schedule;
}

export async function loadScheduleList() {
  const [{ schedules = [] }, { webhooks = [] }] = await Promise.all(["ScheduleService/ListSchedules", "WebhookService/ListWebhooks"].map((method) => callMethod(method)));
  return [
    createCard(createHeading("Schedules"), createTable({
      Name: ({ name }) => createLink({ view: "tasks", filterLabel: `schedule=${name}` }, name),
      Trigger: ({ trigger }) => describeTrigger(trigger),
      "Next run": describeNextRun,
      "Last run": ({ recentRuns }) => describeRun(recentRuns?.at(-1)),
      Runs: ({ runCount = 0, skippedCount = 0 }) => `${runCount} submitted, ${skippedCount} skipped`,
      "Recent failure": ({ failedTask }) => failedTask && [createTaskLink(failedTask), createError(formatEnum(failedTask.state))],
    }, await Promise.all(schedules.map(addFailedTask)), "No schedule.")),
    createCard(createHeading("Webhooks"), createTable({
      Name: ({ name }) => name,
      Origin: ({ url }) => url.split("/", 3).join("/"),
      States: ({ states }) => states.map(formatEnum).join(", "),
      Delivered: ({ deliveredCount = 0 }) => deliveredCount,
      Error: ({ error, failingSince }) => error && createError(`${error}; it began ${formatDistance(failingSince)}`),
    }, webhooks, "No webhook.")),
  ];
}
