// Keeps asking the manager, and hands the answers to the panels.
// Invariant: figures that are not current are dimmed, under a notice that says so.

import { showActivity, showStatus } from "./panels.js";
import { byId, prose } from "./text.js";

const PERIOD_MS = 1000, LONGEST_PAUSE_MS = 10_000, PATIENCE_MS = 8000;
// A large cluster's status is work for its manager, so slow answers are asked for less often.
const THRIFT = 20;

const failures = new Map();
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// A fragment never reaches a server or its logs. It is taken out of the address bar at once.
function adoptToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
}

function askForToken(reason) {
  sessionStorage.removeItem("token");
  byId("login-reason").replaceChildren(...prose(`${reason} \`holdfast dashboard\` prints a link that has one.`));
  [byId("login").hidden, byId("cluster").hidden, byId("offline").hidden] = [false, true, true];
  byId("summary").textContent = "";
}

async function refresh(path, show) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  try {
    const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
    if ([401, 403].includes(response.status)) return askForToken("That token was refused.");
    const answer = await response.json();
    if (!response.ok) throw new Error(answer.message);
    [byId("login").hidden, byId("cluster").hidden] = [true, false];
    show(answer);
    failures.delete(path);
  } catch (error) {
    failures.set(path, error.message);
  }
  const [reason] = failures.values();
  byId("offline").hidden = !reason;
  byId("offline").textContent = `This manager does not answer (${reason}), so what is shown is old. Try another manager's address.`;
  byId("cluster").className = reason ? "stale" : "";
}

async function follow(path, show) {
  for (;;) {
    const began = performance.now();
    if (sessionStorage.getItem("token") && !document.hidden) await refresh(path, show);
    const pause = failures.has(path) ? 0 : THRIFT * (performance.now() - began);
    await sleep(Math.min(LONGEST_PAUSE_MS, Math.max(PERIOD_MS, pause)));
  }
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
});
addEventListener("hashchange", adoptToken);
adoptToken();
if (!sessionStorage.getItem("token")) askForToken("This page needs a token.");
follow("v1/status", showStatus);
follow("v1/activity", showActivity);
