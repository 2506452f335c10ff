// Keeps asking the manager, and hands the answers to the panels.
// Invariant: figures that are not current are dimmed, under a notice that says so.

import { pages } from "./pages.js";
import { showActivity, showStatus } from "./panels.js";
import { byId, element, prose } from "./text.js";

const PERIOD_MS = 1000, LONGEST_PAUSE_MS = 10_000, PATIENCE_MS = 8000;
// A large cluster's status is work for its manager, so slow answers are asked for less often.
const THRIFT = 20;

const failures = new Map();
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const fragment = () => new URLSearchParams(location.hash.slice(1));
// The API's answer that what was asked for does not exist, or makes no sense.
class Refusal extends Error {}
let isAdmitted = false;

function layOut() {
  const page = fragment().get("page");
  byId("login").hidden = Boolean(sessionStorage.getItem("token"));
  byId("cluster").hidden = !isAdmitted || pages.has(page);
  byId("page").hidden = !isAdmitted || !pages.has(page);
  byId("finder").hidden = !isAdmitted || page !== "volumes";
}

function navigate() {
  // A fragment never reaches a server or its logs. A token is taken out of the address bar at once.
  const token = fragment().get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  if (!sessionStorage.getItem("token")) return askForToken("This page needs a token.");
  byId("finder").querySelectorAll("input").forEach((input) => (input.value = fragment().get(input.name) ?? ""));
  byId("page").replaceChildren();
  layOut();
  if (pages.has(fragment().get("page"))) refresh(showPage);
}

function askForToken(reason) {
  sessionStorage.removeItem("token");
  byId("login-reason").replaceChildren(...prose(`${reason} \`holdfast dashboard\` prints a link that has one.`));
  [isAdmitted, byId("offline").hidden, byId("summary").textContent] = [false, true, ""];
  layOut();
}

async function get(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  if ([401, 403].includes(response.status)) askForToken("That token was refused.");
  const answer = await response.json();
  if (!response.ok) throw new ([400, 404].includes(response.status) ? Refusal : Error)(answer.message);
  isAdmitted = true;
  layOut();
  return answer;
}

async function showPage() {
  const [asked, page] = [location.hash, pages.get(fragment().get("page"))];
  const sections = await page?.(get, fragment()).catch((error) => {
    if (error instanceof Refusal) return [element("section", "", ...prose(error.message))];
    throw error;
  });
  // Replacing what has not changed would take away a selection, or the keyboard's focus.
  const isNew = sections?.some((section, index) => !section.isEqualNode(byId("page").children[index] ?? null));
  if (isNew && asked === location.hash) byId("page").replaceChildren(...sections);
}

async function refresh(show) {
  try {
    await show();
    failures.delete(show);
  } catch (error) {
    if (!sessionStorage.getItem("token")) return;
    failures.set(show, error.message);
  }
  const [reason] = failures.values();
  byId("offline").hidden = !reason;
  byId("offline").textContent = `This manager does not answer (${reason}), so what is shown is old. Try another manager's address.`;
  byId("cluster").className = byId("page").className = reason ? "stale" : "";
}

async function follow(show) {
  for (;;) {
    const began = performance.now();
    if (sessionStorage.getItem("token") && !document.hidden) await refresh(show);
    const pause = failures.has(show) ? 0 : THRIFT * (performance.now() - began);
    await sleep(Math.min(LONGEST_PAUSE_MS, Math.max(PERIOD_MS, pause)));
  }
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
});
byId("finder").addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
  location.hash = new URLSearchParams([["page", "volumes"], ...fields.filter(([, value]) => value)]);
});
addEventListener("hashchange", navigate);
navigate();
follow(async () => showStatus(await get("v1/status")));
follow(async () => showActivity(await get("v1/activity")));
follow(showPage);
