// Sign-in, navigation and the refresh loop.

import { callMethod, clearToken, getFleet, getToken, setToken } from "./api.js";
import { createAttentionList, createTotals, loadCellDetails } from "./cells.js";
import { createElement, createHeading, formatRoute, getRoute, updateChildren } from "./dom.js";
import { formatEnum } from "./format.js";
import { FleetMap } from "./map.js";
import { createCloseLink, loadTaskDetails, loadTaskList, loadTaskPreview, TASK_STATES } from "./tasks.js";

// A refresh follows the previous one after MIN_REFRESH_MS, or after REFRESH_FACTOR times its duration.
const MIN_REFRESH_MS = 2000, REFRESH_FACTOR = 3;
const VIEWER_ROLES = ["ROLE_TENANT", "ROLE_APPROVER", "ROLE_OPERATOR"];
const VIEW_LABELS = { fleet: "Fleet", tasks: "Tasks", backlog: "Backlog", approvals: "Approvals", moves: "Moves" };

const getElement = (id) => document.getElementById(id);
const fleetMap = new FleetMap();
let viewer;
let refreshTimer;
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
  getElement("sign-in").hidden = true;
  getElement("application").hidden = false;
  showRoute();
}

function showSignIn(message) {
  clearToken();
  viewer = undefined;
  refreshNumber++;
  for (const id of ["totals", "lists", "details"]) updateChildren(getElement(id));
  fleetMap.update([]);
  getElement("application").hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getElement("token").focus();
}

const listViews = () => Object.keys(VIEW_LABELS).filter((view) => view !== "fleet" || viewer.isOperator);
const getView = () => listViews().find((view) => view === getRoute().view) ?? listViews()[0];

function showRoute() {
  if (!viewer) return;
  const view = getView();
  updateChildren(getElement("navigation"), listViews().map((name) =>
    createElement("a", { href: `#view=${name}`, "aria-current": name === view ? "page" : "false" }, VIEW_LABELS[name])));
  getElement("fleet").hidden = getElement("totals").hidden = view !== "fleet";
  getElement("task-filter").hidden = view !== "tasks";
  for (const field of getElement("task-filter").querySelectorAll("[name]")) field.value = getRoute()[field.name] ?? "";
  refreshPage();
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  if (!viewer || document.hidden) return;
  const number = ++refreshNumber, startTime = performance.now();
  const showWhenLoaded = async (loading) => {
    const show = await loading;
    if (number === refreshNumber) show();
  };
  const results = await Promise.allSettled([loadView(getView(), getRoute()), loadDetails(getRoute())].map(showWhenLoaded));
  if (number !== refreshNumber) return;
  const error = results.find((result) => result.reason)?.reason;
  if (error?.httpStatus === 401) return showSignIn(error.message);
  getElement("banner").hidden = !error;
  getElement("banner").textContent = error ? `What is shown may be out of date: ${error.message}` : "";
  refreshTimer = setTimeout(refreshPage, Math.max(MIN_REFRESH_MS, error ? 0 : REFRESH_FACTOR * (performance.now() - startTime)));
}

// Each of the two loaders returns a function that shows what it has loaded.
async function loadView(view, route) {
  if (view !== "fleet") {
    const list = await loadTaskList(viewer, view, route);
    return () => updateChildren(getElement("lists"), list);
  }
  const [fleet, ...previews] = await Promise.all([getFleet(), ...["moves", "approvals", "backlog"].map((name) => loadTaskPreview(viewer, name))]);
  return () => {
    updateChildren(getElement("totals"), createTotals(fleet));
    updateChildren(getElement("lists"), createAttentionList(fleet), previews);
    fleetMap.update(fleet.platforms, route.cell);
  };
}

async function loadDetails(route) {
  let content;
  try {
    if (route.task) content = await loadTaskDetails(viewer, route.tenant, route.task);
    else if (route.cell) content = await loadCellDetails(route.cell);
  } catch (error) {
    if (error.httpStatus === 401) throw error;
    content = [createHeading(route.task ?? route.cell, createCloseLink()), createElement("p", { class: "error" }, error.message)];
  }
  return () => {
    getElement("details").hidden = !content;
    updateChildren(getElement("details"), content);
  };
}

// Lists change under the pointer, so every action is confirmed with the name of its object.
function confirmCall({ label, question, method, request }) {
  const dialog = getElement("confirmation");
  getElement("question").textContent = question;
  getElement("confirm").textContent = label;
  getElement("confirm").hidden = false;
  dialog.returnValue = "";
  dialog.onclose = async () => {
    if (dialog.returnValue !== "confirmed") return;
    try {
      await callMethod(method, request);
    } catch (error) {
      getElement("question").textContent = `${label} failed: ${error.message}`;
      getElement("confirm").hidden = true;
      dialog.returnValue = "";
      dialog.showModal();
    }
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
getElement("sign-out").addEventListener("click", () => showSignIn(""));
document.addEventListener("click", ({ target }) => target.dataset?.call && confirmCall(JSON.parse(target.dataset.call)));
document.addEventListener("visibilitychange", refreshPage);
window.addEventListener("hashchange", showRoute);
if (getToken()) signIn();
else showSignIn("");
