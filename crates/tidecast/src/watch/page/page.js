// Draws figures.json twice a second. Names reach the page only as text nodes.

const OLD_SECONDS = 5;
const byId = (id) => document.getElementById(id);

function element(tag, children, className) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...[children].flat());
  return node;
}

function scaled(value, unit) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${["", "k", "M", "G", "T", "P"][power]}${unit}`;
}

function span(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 120) return `${seconds} s`;
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

const count = (value) => value.toLocaleString("en");
const rate = (bps) => scaled(bps, "bit/s");
const percent = (share) => `${Math.round(100 * share)}%`;
const clock = (seconds) => new Date(1000 * seconds).toLocaleTimeString("en-GB", { timeZoneName: "short" });

/** Makes a chart of two series, and returns the function that draws points in it. */
function chart(id, labels, format) {
  const box = byId(id);
  const value = (plot, shown, series) => format(shown ?? plot.data[series]?.at(-1) ?? 0);
  const line = (label, stroke) => ({ label, stroke, fill: `${stroke}18`, width: 2, value, points: { show: false } });
  const time = (plot, shown) => clock(shown ?? plot.data[0]?.at(-1) ?? 0);
  const ticks = (_, values) => values.map((it) => (Number.isInteger(it) ? format(it) : ""));
  const times = (_, values) => values.map((it) => (Number.isInteger(it) ? clock(it).slice(0, 8) : ""));
  const options = {
    width: 300,
    height: 200,
    series: [{ value: time }, line(labels[0], "#6b7685"), line(labels[1], "#1565c0")],
    scales: { y: { range: (_plot, _least, most) => [0, 1.05 * most || 1] } },
    axes: [{ space: 90, size: 30, values: times }, { size: 85, values: ticks }],
    cursor: { drag: { x: false } },
  };
  const plot = new uPlot(options, [[], [], []], box);
  new ResizeObserver(() => plot.setSize({ width: box.clientWidth || 300, height: 200 })).observe(box);
  return (points) => plot.setData([0, 1, 2].map((at) => points.map((point) => point[at])));
}

const drawCrowd = chart("crowd", ["Arrived", "Finished"], count);
const drawLoad = chart("load", ["Unicast would need", "Edges send"], rate);

/** Each row is its level, and then its cells. */
function fillTable(id, headings, rows) {
  const row = (tag, [level, ...cells]) => element("tr", cells.map((cell) => element(tag, cell)), level);
  const head = rows.length ? [row("th", ["", ...headings])] : [];
  byId(id).replaceChildren(...head, ...rows.map((cells) => row("td", cells)));
}

function forecast(title, at) {
  if (title.release_at > at) return ["Release in", span(title.release_at - at)];
  if (title.seconds_left === 0) return ["99% of the crowd", "finished"];
  if (title.seconds_left === null) return ["99% finish in", "not known yet"];
  return [`99% finish by ${clock(at + title.seconds_left)}, in`, span(title.seconds_left)];
}

function details({ rates_bps: rates, seconds_taken: times, delivered_bytes: routes }) {
  const total = routes.reduce((sum, [, bytes]) => sum + bytes, 0);
  const shares = routes.filter(([, bytes]) => bytes).map(([route, bytes]) => `${percent(bytes / total)} by ${route}`);
  return [
    rates[0] !== null && `The median console gets ${rate(rates[0])}, and the slowest 1% ${rate(rates[1])}.`,
    times[0] !== null && `The median download took ${span(times[0])}, and the slowest 1% ${span(times[1])}.`,
    total > 0 && `${scaled(total, "B")} delivered: ${shares.join(", ")}.`,
  ].filter(Boolean).join(" ");
}

function showTitle({ titles, at }) {
  const title = titles.find((it) => it.name === chosen) ?? titles[0];
  byId("release").hidden = byId("arrivals").hidden = !title;
  if (!title) return;
  // A list that is replaced while it is open would close.
  const [list, names] = [byId("title"), titles.map((it) => it.name).sort()];
  if (names.length !== list.length || names.some((name, place) => name !== list[place].value)) {
    const label = (name) => titles.find((it) => it.name === name).label;
    list.replaceChildren(...names.map((name) => new Option(label(name), name)));
  }
  if (list.value !== title.name) list.value = title.name;
  byId("about").textContent = scaled(title.bytes, "B");
  const counts = { Waiting: title.waiting, Downloading: title.downloading, Finished: title.completed, Failed: title.failed };
  const pairs = [...Object.entries(counts).map(([name, value]) => [name, count(value)]), forecast(title, at)];
  byId("counts").replaceChildren(...pairs.map(([name, value]) => element("div", [element("dt", name), element("dd", value)])));
  byId("details").textContent = details(title);
  drawCrowd(title.curve);
}

function linkRow({ name, consoles, without_multicast: without, cause, slowed, fill }) {
  const isBad = without + slowed > consoles / 2;
  const troubles = [
    without > 0 && `${percent(without / consoles)} without multicast${isBad && cause ? ` (${cause})` : ""}`,
    slowed > 0 && `${percent(slowed / consoles)} slowed`,
  ];
  return [isBad ? "bad" : "", name, count(consoles), percent(fill), troubles.filter(Boolean).join(", ") || "none"];
}

function relayRow({ name, link, consoles, sent_bps: bps, titles_missing: missing }) {
  if (consoles === null) return ["bad", name, link, "", "down"];
  return [missing ? "warning" : "", name, link, count(consoles), rate(bps) + (missing ? `, titles missing: ${missing}` : "")];
}

function edgeChip({ id, health, is_well: isWell, consoles }) {
  if (!health) return element("span", `Edge ${id}: no answer`, "bad");
  return element("span", `Edge ${id}: ${health}, ${count(consoles)}`, isWell ? "good" : "warning");
}

function showFleet(fleet) {
  document.querySelectorAll(".fleet").forEach((section) => (section.hidden = !fleet));
  if (!fleet) return;
  drawLoad(fleet.load);
  fillTable("links", ["Link", "Consoles", "In use", "Trouble"], fleet.links.map(linkRow));
  fillTable("relays", ["Relay", "Link", "Consoles", "Sending"], fleet.relays.map(relayRow));
  const [up, all] = fleet.relays_up;
  byId("relays-up").textContent = all ? `Relays: ${up} of ${all} up` : "";
  const repeaterRow = ({ address, link }) => ["bad", address, link, "down"];
  fillTable("repeaters", ["Repeater", "Link", "State"], fleet.repeaters_down.map(repeaterRow));
  const [answering, listed] = fleet.repeaters_up;
  byId("repeaters-up").textContent = listed ? `Repeaters: ${answering} of ${listed} up` : "";
  const sites = [...new Set(fleet.edges.map((edge) => edge.site))].sort();
  const chips = (site) => fleet.edges.filter((edge) => edge.site === site).map(edgeChip);
  byId("edges").replaceChildren(...sites.map((site) => element("p", [site ? element("b", site) : "", ...chips(site)])));
  const waiting = fleet.unconfirmed ? `Changes that wait for it: ${fleet.unconfirmed}.` : "It has every change.";
  Object.assign(byId("archive"), { textContent: fleet.archive_fault ?? waiting, className: fleet.archive_fault ? "bad" : "" });
}

function showFigures() {
  const concern = ([level, what, action]) => element("li", [element("b", `${what}. `), action], level);
  byId("todo").hidden = !figures.concerns.length;
  byId("concerns").replaceChildren(...figures.concerns.map(concern));
  showTitle(figures);
  showFleet(figures.fleet);
}

function verdict(isOld) {
  if (figures?.outage) return ["bad", `No edge answers: ${figures.outage}`];
  if (isOld) return ["bad", "No news from tidecast watch"];
  if (!figures) return ["", "Asking the edges…"];
  if (figures.concerns.length) return figures.concerns[0];
  return ["good", figures.titles.some((it) => it.downloading) ? "The release is going well" : "All is well, and nobody is downloading"];
}

function showVerdict() {
  const age = Math.round((Date.now() - freshAt) / 1000);
  const isOld = age >= OLD_SECONDS;
  const [level, text] = verdict(isOld);
  byId("banner").className = level;
  if (byId("verdict").textContent !== text) byId("verdict").textContent = text;
  if (figures?.at) byId("age").textContent = isOld ? `These figures are ${span(age)} old` : `Tidecast, live at ${clock(figures.at)}`;
  document.querySelector("main").classList.toggle("old", isOld);
  document.title = `${text} · Tidecast`;
}

async function refresh() {
  try {
    const news = await (await fetch("figures.json", { signal: AbortSignal.timeout(10000) })).json();
    // This machine's clock may differ from the server's.
    if (news?.at && news.at !== figures?.at) freshAt = Date.now() - 1000 * news.age;
    figures = news;
    if (figures?.at) showFigures();
    showVerdict();
  } finally {
    setTimeout(refresh, 500);
  }
}

let figures = null;
let freshAt = Date.now();
let chosen = null;
byId("title").addEventListener("change", ({ target }) => {
  chosen = target.value;
  showTitle(figures);
});
setInterval(showVerdict, 1000);
refresh();
