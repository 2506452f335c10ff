// Fills each panel from one answer of the API.
// Invariant: a panel is replaced whole and keeps no state, so it cannot drift from the cluster.

import { draw } from "./chart.js";
import { brief, byId, count, element, plural, prose, size, span, wait } from "./text.js";

const MANY_DRIVES = 200;

const say = (id, text) => (byId(id).textContent = text);
const isReady = (peer) => peer.condition === "ready";
const sum = (things, pick) => things.reduce((total, thing) => total + pick(thing), 0);

function groupBy(things, key) {
  const groups = new Map();
  things.forEach((thing) => groups.set(thing[key], [...(groups.get(thing[key]) ?? []), thing]));
  return [...groups].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
}

export function showStatus(status) {
  const up = status.drives.filter((drive) => drive.condition === "up");
  const gateways = status.gateways.filter((gateway) => gateway.up);
  say("summary", [
    `${count(up.length)} of ${plural(status.drives.length, "drive")} up`,
    `${count(gateways.length)} of ${plural(status.gateways.length, "gateway")} up`,
    `${count(status.managers.filter(isReady).length)} of ${plural(status.managers.length, "manager")} ready`,
    `${count(status.etcd_members.filter(isReady).length)} of ${plural(status.etcd_members.length, "etcd member")} ready`,
    `${count(status.groups.healthy)} of ${plural(status.groups.total, "group")} whole`,
    plural(status.volumes, "volume"),
  ].join("  ·  "));
  showHealth(status);
  showCapacity(status, up);
  showRacks(status.drives);
  showControlPlane(status);
}

function verdict({ healthy, problems, groups }) {
  if (problems.some((problem) => problem.severity === "critical")) return ["critical", "This needs you now."];
  if (groups.not_serving > 0) return ["warning", "Some guests are waiting for a failover."];
  if (!healthy) return ["warning", "Guests are served, but the cluster is not whole."];
  if (problems.length > 0) return ["warning", "All data has three copies, but something needs a look."];
  return ["good", "All is well. All data has three copies, in three racks."];
}

function showHealth(status) {
  const [tone, words] = verdict(status);
  byId("health").className = tone;
  say("verdict", words);
  document.title = tone === "good" ? "Holdfast" : `(${status.problems.length}) Holdfast`;
  byId("problems").replaceChildren(...status.problems.map(({ what, remedy }) =>
    element("li", "", element("p", "", ...prose(what)), element("p", "remedy", ...prose(remedy)))));
}

function showCapacity(status, up) {
  const [capacity, used] = [sum(up, (drive) => drive.capacity_bytes), sum(up, (drive) => drive.used_bytes)];
  const share = capacity ? used / capacity : 0;
  say("used", `${count(share * 100)}%`);
  byId("used-bar").value = share;
  const pools = status.pools.some((pool) => pool.name !== "default") ? status.pools.filter((pool) => pool.drives > 0) : [];
  const rows = [
    ["Used, all copies", `${size(used)} of ${size(capacity)}`],
    ["Room for guests' data", size(status.room_bytes)],
    ...pools.map((pool) => [`Room in ${pool.name} (${pool.tier})`, size(pool.room_bytes)]),
    ["Size of all volumes", size(status.provisioned_bytes)],
    ["Fullest drive", `${count(100 * Math.max(0, ...up.map(fullness)))}%`],
  ];
  byId("capacity").replaceChildren(...rows.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));
}

const fullness = (drive) => drive.used_bytes / Math.max(1, drive.capacity_bytes);

function driveMark(drive) {
  const isLimping = drive.duty === "limping" && drive.condition === "up";
  const condition = drive.full ? "full" : isLimping ? "limping" : drive.condition;
  const look = { up: "up", limping: "waiting", starting: "waiting", replaced: "waiting" }[condition] ?? "down";
  const mark = element("i", `drive ${look}`);
  mark.style.setProperty("--fill", `${100 * fullness(drive)}%`);
  mark.title = `${drive.server}:${drive.slot} is ${condition}\n` +
    (drive.pool && drive.pool !== "default" ? `in the pool ${drive.pool}\n` : "") +
    `${size(drive.used_bytes)} of ${size(drive.capacity_bytes)}, in ${plural(drive.groups, "group")}`;
  return mark;
}

function showRacks(drives) {
  const server = ([name, own]) => element("div", "server", element("span", "", name), ...own.map(driveMark));
  const rack = ([name, own]) =>
    element("div", "rack", element("h3", "", name || "not yet known"), ...groupBy(own, "server").map(server));
  byId("racks").className = drives.length > MANY_DRIVES ? "dense" : "";
  byId("racks").replaceChildren(...groupBy(drives, "rack").map(rack));
}

function peerRow(kind, { index, address, condition, reason, database }) {
  const state = condition.replace("-", " ") + (database?.is_leader ? ", leader" : "");
  const cells = [`${kind} ${index}`, address, state, database ? size(database.used_bytes) : ""];
  const row = element("tr", ["silent", "not-ready"].includes(condition) ? "bad" : "", ...cells.map((cell) => element("td", "", cell)));
  row.title = reason ?? "";
  return row;
}

function showControlPlane({ managers, etcd_members }) {
  byId("peers").replaceChildren(
    ...managers.map((peer) => peerRow("manager", peer)),
    ...etcd_members.map((peer) => peerRow("etcd member", peer)));
}

export function showActivity({ samples, busiest, rebuild, events }) {
  showTraffic(samples);
  showRebuild(rebuild);
  showVolumes(busiest);
  byId("events").replaceChildren(...events.map(({ age_ms, tone, text }) => {
    const at = new Date(Date.now() - age_ms);
    const when = age_ms < 20 * 3600_000 ? at.toLocaleTimeString("en-GB") : at.toLocaleString("en-GB");
    return element("li", tone, element("time", "", when), text);
  }));
}

function showTraffic(samples) {
  const last = samples.at(-1);
  if (!last) return;
  const { reads, writes, read_bytes, written_bytes } = last.per_second;
  say("p99", wait(last.commit_p99_us));
  say("p99-note", last.commit_p99_us === null ? "no commits" : `p99 of ${count(last.commits_per_second)} a second`);
  say("iops", count(reads + writes));
  say("iops-note", `${size(read_bytes + written_bytes)}/s`);
  draw(byId("waits"), samples, [
    { name: "median", style: "second", pick: (sample) => sample.commit_p50_us },
    { name: "p99", style: "first", pick: (sample) => sample.commit_p99_us },
  ], wait);
  draw(byId("requests"), samples, [
    { name: "reads", style: "second", pick: (sample) => sample.per_second.reads },
    { name: "writes", style: "first", pick: (sample) => sample.per_second.writes },
  ], brief);
}

function showRebuild(rebuild) {
  byId("rebuild").hidden = !rebuild;
  if (!rebuild) return;
  const { copies_left, bytes_done, bytes_left, bytes_per_second, seconds_left } = rebuild;
  byId("rebuild-bar").value = bytes_done / Math.max(1, bytes_done + bytes_left);
  const left = seconds_left === null ? "The time left is not known yet." : `About ${span(Math.max(1, seconds_left))} left.`;
  say("rebuild-text", `${left} ${size(bytes_done)} copied and ${size(bytes_left)} to go, ` +
    `at ${size(bytes_per_second)}/s, for ${plural(copies_left, "copy", "copies")}.`);
}

function showVolumes(busiest) {
  const rows = busiest.map(({ name, gateway, per_second: rate, commit_p99_us, stalled_ms }) => {
    const commit = stalled_ms === null ? wait(commit_p99_us) : `stalled ${wait(stalled_ms * 1000)}`;
    const cells = [name, gateway, count(rate.writes), count(rate.reads), size(rate.read_bytes + rate.written_bytes), commit];
    return element("tr", stalled_ms === null ? "" : "bad", ...cells.map((cell) => element("td", "", cell)));
  });
  const idle = element("tr", "", element("td", "empty", "No guest is doing anything."));
  idle.firstChild.colSpan = 6;
  byId("volumes").replaceChildren(...(rows.length ? rows : [idle]));
}
