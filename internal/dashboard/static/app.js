// Sign-in, navigation and the refresh loop.

import { callMethod, clearToken, getFleet, getToken, isRefusal, setToken } from "./api.js";
import { loadCellDetails } from "./cell_details.js";
import { getServerTime } from "./clock.js";
import { createElement, createHeading, formatRoute, getRoute, updateChildren } from "./dom.js";
import { createAttentionList, createAttentionPreview, createTotals } from "./fleet.js";
import { formatClock, formatEnum } from "./format.js";
import { FleetMap } from "./map.js";
import { loadScheduleList } from "./schedules.js";
import { loadTaskDetails } from "./task_details.js";
import { createCloseLink, loadTaskList, loadTaskPreview, TASK_STATES } from "./tasks.js";

// A refresh follows the previous one after MIN_REFRESH_MS, or after REFRESH_FACTOR times its duration, up to MAX_REFRESH_MS.
const MIN_REFRESH_MS = 2000, MAX_REFRESH_MS = 4000, REFRESH_FACTOR = 3;
// The page is marked as stale once a refresh has taken this long.
const STALE_MS = 3000;
const FLEET_VIEWS = ["fleet", "cells"];
const VIEWER_ROLES = ["ROLE_TENANT", "ROLE_APPROVER", "ROLE_OPERATOR"];
const VIEW_LABELS = { fleet: "Fleet", cells: "Attention", tasks: "Tasks", slowed: "Slowed", backlog: "Backlog", approvals: "Approvals", moves: "Moves", schedules: "Schedules" };

const getElement = (id) => document.getElementById(id);
const fleetMap = new FleetMap();
let viewer;
let refreshTimer, staleTimer;
let lastRefreshTime;
// What the list and the panel show, and the element that had the focus before the panel opened.
let shownList, shownDetails, panelOpener;
// Each refresh takes the next number. One that is no longer the latest discards its results.
let refreshNumber = 0;

async function signIn() {
  try {
    const { info } = await callMethod("TokenService/GetIdentity");
    if (!VIEWER_ROLES.includes(info.role)) throw new Error(`The role ${formatEnum(info.role)} cannot read tasks or cells.`);
    viewer = { isOperator: info.role === "ROLE_OPERATOR", tenant: info.tenant };
    getElement("identity").textContent = `${info.name} (${formatEnum(info.role)})`;
    getElement("task-filter").elements.filterTenant.hidden = Boolean(viewer.tenant);
  } catch (error) {
    showSignIn(error.message);
    return;
  }
  lastRefreshTime = getServerTime();
  getElement("sign-in").hidden = true;
  getElement("application").hidden = false;
  showRoute();
}

function showSignIn(message) {
  clearToken();
  viewer = undefined;
  refreshNumber++;
  clearTimeout(staleTimer);
  getElement("banner").hidden = true;
  for (const id of ["totals", "lists", "details", "question", "progress"]) updateChildren(getElement(id));
  shownDetails = undefined;
  getElement("confirmation").close();
  fleetMap.update([]);
  getElement("application").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("token").focus();
}

const listViews = () => Object.keys(VIEW_LABELS).filter((view) => (view === "schedules" ? viewer.tenant : !FLEET_VIEWS.includes(view) || viewer.isOperator));
const getView = () => listViews().find((view) => view === getRoute().view) ?? listViews()[0];

function showRoute() {
  if (!viewer) return;
  const view = getView();
  updateChildren(getElement("navigation"), listViews().map((name) =>
    createElement("a", { href: `#view=${name}`, "aria-current": name === view ? "page" : "false" }, VIEW_LABELS[name])));
  getElement("fleet").hidden = getElement("totals").hidden = view !== "fleet";
  getElement("task-filter").hidden = view !== "tasks";
  for (const field of getElement("task-filter").querySelectorAll("[name]")) field.value = getRoute()[field.name] ?? "";
  const { task, cell, tenant, ...listRoute } = getRoute();
  const list = JSON.stringify({ ...listRoute, view });
  if (list !== shownList) updateChildren(getElement("lists"), createElement("p", { class: "empty" }, "Loading…"));
  shownList = list;
  refreshPage();
}

function showStaleMark(cause) {
  getElement("banner").hidden = false;
  getElement("banner").textContent = `What is shown may be out of date; the last update was at ${formatClock(lastRefreshTime)}. ${cause}`;
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  if (!viewer || document.hidden) return;
  const number = ++refreshNumber, startTime = performance.now();
  clearTimeout(staleTimer);
  staleTimer = setTimeout(showStaleMark, STALE_MS, "The server is slow to answer.");
  const showWhenLoaded = async (loading) => {
    const show = await loading;
    if (number === refreshNumber) show();
  };
  const results = await Promise.allSettled([loadView(getView(), getRoute()), loadDetails(getRoute())].map(showWhenLoaded));
  if (number !== refreshNumber) return;
  clearTimeout(staleTimer);
  const error = results.find((result) => result.reason)?.reason;
  if (error?.httpStatus === 401) return showSignIn(error.message);
  getElement("banner").hidden = true;
  if (error) showStaleMark(error.message);
  else lastRefreshTime = getServerTime();
  refreshTimer = setTimeout(refreshPage, Math.max(MIN_REFRESH_MS, error ? 0 : Math.min(MAX_REFRESH_MS, REFRESH_FACTOR * (performance.now() - startTime))));
}

// Each of the two loaders returns a function that shows what it has loaded.
async function loadView(view, route) {
  if (view !== "fleet") {
    const list = view === "cells" ? createAttentionList(await getFleet(), route) : await (view === "schedules" ? loadScheduleList() : loadTaskList(viewer, view, route));
    return () => updateChildren(getElement("lists"), list);
  }
  // A search for slowed jobs reads every job if there is none.
  const loadingFleet = getFleet();
  const loadingSlowed = loadingFleet.then(({ cells }) => cells.some((cell) => cell.slowedJobCount > 0) && loadTaskPreview(viewer, "slowed"));
  const [fleet, ...previews] = await Promise.all([loadingFleet, loadingSlowed, ...["moves", "approvals", "backlog"].map((name) => loadTaskPreview(viewer, name))]);
  return () => {
    updateChildren(getElement("totals"), createTotals(fleet));
    updateChildren(getElement("lists"), createAttentionPreview(fleet), previews);
    fleetMap.update(fleet.platforms, route.cell);
  };
}

async function loadDetails(route) {
  const subject = JSON.stringify([route.tenant, route.task, route.cell]);
  let content;
  try {
    if (route.task) content = await loadTaskDetails(viewer, route.tenant, route.task);
    else if (route.cell) content = await loadCellDetails(route.cell);
  } catch (error) {
    // In an outage, the open panel keeps its content, and the banner states its age.
    if (error.httpStatus === 401 || (!isRefusal(error) && subject === shownDetails)) throw error;
    content = [createHeading(route.task ?? route.cell, createCloseLink()), createElement("p", { class: "error" }, error.message)];
  }
  return () => {
    const panel = getElement("details"), details = content && subject, hadFocus = panel.contains(document.activeElement);
    panel.hidden = !content;
    updateChildren(panel, content);
    if (details !== shownDetails) moveFocus(panel);
    // The update has replaced the focused element, such as the button of an action that has taken effect.
    else if (hadFocus && !panel.contains(document.activeElement)) panel.focus({ preventScroll: true });
    shownDetails = details;
  };
}

// Focus enters a panel that has opened, which scrolls it into view, and returns when it closes.
function moveFocus(panel) {
  if (panel.hidden) return panelOpener?.focus();
  if (!panel.contains(document.activeElement)) panelOpener = document.activeElement;
  panel.focus({ preventScroll: true });
  panel.scrollIntoView({ block: "nearest" });
}

// Lists change under the pointer, so every action is confirmed with the name of its object.
function confirmCall({ label, question, method, request }) {
  const dialog = getElement("confirmation");
  updateChildren(getElement("question"), question);
  getElement("confirm").textContent = label;
  getElement("confirm").hidden = false;
  dialog.returnValue = "";
  dialog.onclose = async () => {
    if (dialog.returnValue !== "confirmed") return;
    const progress = getElement("progress").appendChild(createElement("p", { class: "card" }, `In progress: ${question.slice(0, question.lastIndexOf("?"))}…`));
    const error = await callMethod(method, request).then(() => undefined, (reason) => reason);
    // A sign-out has removed the element.
    if (error && progress.isConnected) {
      updateChildren(getElement("question"), `${label} failed: ${error.message}`);
      getElement("confirm").hidden = true;
      dialog.returnValue = "";
      dialog.showModal();
    }
    progress.remove();
    refreshPage();
  };
  dialog.showModal();
}

function handleSubmit(id, handler) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handler(Object.fromEntries(new FormData(event.target)));
  });
}

handleSubmit("sign-in", () => {
  setToken(getElement("token").value.trim());
  getElement("token").value = "";
  signIn();
});
handleSubmit("cell-search", ({ cell }) => (location.hash = formatRoute({ cell: cell.trim(), task: "", tenant: "" })));
handleSubmit("task-filter", (fields) => (location.hash = formatRoute({ ...fields, filterCell: "", page: "" })));
getElement("task-filter").elements.filterState.append(...TASK_STATES.map((state) => new Option(formatEnum(state), state)));
getElement("sign-out").addEventListener("click", () => {
  history.replaceState(null, "", location.pathname);
  showSignIn("");
});
document.addEventListener("keydown", ({ key }) => {
  if (key === "Escape" && !getElement("confirmation").open && !getElement("details").hidden) location.hash = formatRoute({ cell: "", task: "", tenant: "" });
});
document.addEventListener("click", ({ target }) => target.dataset?.call && confirmCall(JSON.parse(target.dataset.call)));
document.addEventListener("visibilitychange", refreshPage);
window.addEventListener("hashchange", showRoute);
if (getToken()) signIn();
else showSignIn("");
