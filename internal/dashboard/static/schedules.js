// A tenant's schedules and webhooks.

import { callMethod } from "./api.js";
import { createCard, createElement, createHeading, createLink, createTable } from "./dom.js";
import { formatDistance, formatEnum, formatPairs, formatTime } from "./format.js";

function describeTrigger({ cron, timeZone, orbitPlatform, artifactLabels }) {
  if (cron) return `${cron} (${timeZone})`;
  return orbitPlatform ? `Each orbit of ${orbitPlatform}` : ["Each artifact with ", formatPairs(artifactLabels)];
}

const createError = (text) => createElement("span", { class: "error" }, text);

function describeRun(run) {
  if (!run) return "None yet";
  return [formatDistance(run.startedAt), run.skipped && ", skipped", run.error && [", ", createError(run.error)]];
}

export async function loadScheduleList() {
  const [{ schedules = [] }, { webhooks = [] }] = await Promise.all(["ScheduleService/ListSchedules", "WebhookService/ListWebhooks"].map((method) => callMethod(method)));
  return [
    createCard(createHeading("Schedules"), createTable({
      Name: ({ name }) => createLink({ view: "tasks", filterLabel: `schedule=${name}` }, name),
      Trigger: ({ trigger }) => describeTrigger(trigger),
      "Next run": ({ nextTime }) => formatTime(nextTime),
      "Last run": ({ recentRuns }) => describeRun(recentRuns?.at(-1)),
      Runs: ({ runCount = 0, skippedCount = 0 }) => `${runCount} submitted, ${skippedCount} skipped`,
    }, schedules, "No schedule.")),
    createCard(createHeading("Webhooks"), createTable({
      Name: ({ name }) => name,
      Origin: ({ url }) => url.split("/", 3).join("/"),
      States: ({ states }) => states.map(formatEnum).join(", "),
      Delivered: ({ deliveredCount = 0 }) => deliveredCount,
      Error: ({ error, failingSince }) => error && createError(`${error}; it began ${formatDistance(failingSince)}`),
    }, webhooks, "No webhook.")),
  ];
}
