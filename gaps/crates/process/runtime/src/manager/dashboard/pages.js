// The pages beside the cluster's: volumes, one volume, hypervisors, projects, jobs and the trash.
// Invariant: the address's fragment alone says what is shown, and no page asks for more than a few rows of volumes.

import { count, element, prose, size, span, wait } from "./text.js";

const ROWS = 50;
const FILTERS = ["search", "project", "gateway", "label", "after"];

const date = (seconds) => (seconds == null ? "–" : `${new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`);
const used = (thing) => (thing.used_bytes == null ? "–" : size(thing.used_bytes));
const schedule = (it) => (it ? `every ${span(it.every_seconds)}, keeping ${count(it.keep)}` : "none");
const card = (title, ...children) => element("section", "", element("h2", "", title), ...children);
const link = (text, fragment) => Object.assign(element("a", "", text), { href: `#${new URLSearchParams(fragment)}` });
const chooser = (key, value) => (value ? link(value, { page: "volumes", [key]: value }) : "–");
const facts = (rows) => element("dl", "", ...rows.flatMap(([name, value]) => [element("dt", "", name), element("dd", "", value)]));

function table(headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  if (rows.length === 0) return element("p", "empty", "There are none.");
  return element("table", "", element("thead", "", row("th", headings)), element("tbody", "", ...rows.map((cells) => row("td", cells))));
}

async function volumes(get, asked) {
  const filters = Object.fromEntries([...asked].filter(([key, value]) => FILTERS.includes(key) && value));
  const found = await get(`v1/volumes?${new URLSearchParams({ ...filters, limit: ROWS + 1 })}`);
  const rows = found.slice(0, ROWS).map((it) => [
    link(it.name, { page: "volume", name: it.name }), chooser("project", it.project), size(it.size_bytes), used(it), it.state, chooser("gateway", it.gateway),
  ]);
  const more = found.length > ROWS ? link("Next page", { page: "volumes", ...filters, after: found[ROWS - 1].name }) : "";
  return [card("Volumes", table(["Volume", "Project", "Size", "Used", "State", "Hypervisor"], rows), element("p", "more", more))];
}

async function volume(get, asked) {
  const path = `v1/volumes/${encodeURIComponent(asked.get("name"))}`;
  const [it, snapshots, slow, activity] = await Promise.all([path, `${path}/snapshots`, `${path}/slow`, "v1/activity"].map(get));
  const busy = activity.busiest.find(({ name }) => name === it.name);
  const waits = busy ? facts([["p99 of all", wait(busy.commit_p99_us)], ["Stalled for", wait(busy.stalled_ms && busy.stalled_ms * 1000)]]) : "";
  const slowest = table(["Ago", "Drive", "Wait", "Limit", "Share", "Failover", "Network", "On the drive"], slow.map((one) => [
    span(one.seconds_ago), one.drive ?? "–", ...[one.wait_us, one.limit_us, one.share_us, one.failover_us, one.network_us, one.drive_us].map(wait),
  ]));
  return [
    card(it.name, facts([
      ["State", it.failure ? `${it.state}: ${it.failure}` : it.state],
      ["Project", chooser("project", it.project)],
      ["Size", size(it.size_bytes)],
      ["Used", used(it)],
      ["Created", date(it.created_at)],
      ["Most requests a second", it.limits.iops ? count(it.limits.iops) : "no limit"],
      ["Most bytes a second", it.limits.bytes_per_second ? size(it.limits.bytes_per_second) : "no limit"],
      ...Object.entries(it.labels).map((pair) => ["Label", chooser("label", pair.join("="))]),
    ])),
    card("Slowest commits of the last ten minutes", slowest, waits),
    card("Attachments", table(["Hypervisor", "Guest", "State"],
      [...it.attachments, ...it.deposed].map((one) => [chooser("gateway", one.gateway), one.holder ?? "–", one.state]))),
    card("Schedules", facts([
      ["Snapshots", schedule(it.schedules.snapshots)],
      ["Backups", schedule(it.schedules.backups)],
      ["Last scheduled backup", date(it.schedules.backed_up_at)],
    ])),
    card("Snapshots", table(["Snapshot", "Taken", "State", "Used", "Clones"],
      snapshots.reverse().map((one) => [one.name, date(one.unix_time), one.state, used(one), count(one.clone_count)]))),
  ];
}

async function hypervisors(get) {
  const rows = (await get("v1/gateways")).map((it) => [chooser("gateway", it.name), it.up ? "up" : "down", ...[it.volumes, it.incoming, it.exports].map(count)]);
  return [card("Hypervisors", table(["Hypervisor", "State", "Volumes", "Incoming", "Exports"], rows))];
}

// A page of one of the API's listings, which goes on after an item's `key`.
const listing = (page, title, key, headings, cells) => async (get, asked) => {
  const found = await get(`v1/${page}?${new URLSearchParams([...asked].filter(([name]) => name === "after"))}`);
  const more = found.length > ROWS ? link("Next page", { page, after: found[ROWS - 1][key] }) : "";
  return [card(title, table(headings, found.slice(0, ROWS).map(cells)), element("p", "more", more))];
};

const share = (it, field, show) => show(it.charged[field]) + (it.quota[field] == null ? "" : ` of ${show(it.quota[field])}`);
const projects = listing("projects", "Projects", "name", ["Project", "Size", "Used", "Volumes", "Snapshots"],
  (it) => [chooser("project", it.name), share(it, "size_bytes", size), used(it), share(it, "volumes", count), share(it, "snapshots", count)]);
const jobs = listing("jobs", "Jobs", "id", ["Subject", "Waiting for", "Project", "Job"],
  (it) => [it.subject, element("span", "", ...prose(it.waiting_for)), chooser("project", it.project), it.id]);
const trash = listing("trash", "Trash", "id", ["Name", "Project", "Size", "Deleted", "Kept until"],
  (it) => [it.name, chooser("project", it.project), size(it.size_bytes), date(it.deleted_at), date(it.kept_until)]);

// Each is given a way to ask the API and the fragment's fields, and gives its sections.
export const pages = new Map(Object.entries({ volumes, volume, hypervisors, projects, jobs, trash }));
