// What this tab has seen of the cluster. Nodes keep no history, so plots and events
// are made here, from one picture and the next.

import {count, nodeNames} from './dom.js';

const spanMs = 120_000;
const maxEvents = 100;
const eventsKey = `events ${location.pathname}`; // one origin may have several clusters

export class Timeline {
  now;          // the latest vitals
  points = [];  // {time, load}, oldest first
  events = JSON.parse(sessionStorage.getItem(eventsKey)) ?? []; // {time, tone, text}, newest first
  moves = [];   // {from, to, shard}: the hosts that changed with the latest picture
  repair;       // {since, most}, while replicas are missing or moving
  #hosts = new Map(); // by shard, the last host that it had

  add(v) {
    const before = this.now;
    this.now = v;
    assess(v);
    this.points = this.points.filter(p => p.time > v.time_ms - spanMs && p.time < v.time_ms);
    if (v.load.measured) this.points.push({time: v.time_ms, load: v.load});

    this.moves = v.shards.map(s => ({shard: s.shard, from: this.#hosts.get(s.shard), to: s.host})).filter(m => m.from && m.to && m.from !== m.to);
    for (const s of v.shards) if (s.host) this.#hosts.set(s.shard, s.host);
    if (before && before.time_ms !== v.time_ms) this.#compare(before, v);

    const left = v.shards.filter(s => s.missing || s.target || s.splitting).length;
    this.repair = left ? {since: this.repair?.since ?? v.time_ms, most: Math.max(this.repair?.most ?? 0, left), left} : undefined;
  }

  #compare(before, v) {
    const tell = (tone, text) => this.events.unshift({time: v.time_ms, tone, text});
    const was = new Map(before.cluster.nodes.map(n => [n.name, n.condition]));
    const became = Map.groupBy(v.cluster.nodes.filter(n => was.get(n.name) !== n.condition), n => was.has(n.name) ? n.condition : 'joining');
    const words = {
      silent: ['warning', 'stopped answering'], dead: ['critical', 'down or cut off'], waiting: ['warning', 'taking no sends'],
      alive: ['good', 'ready'], joining: ['note', 'joined'], draining: ['note', 'draining'], overloaded: ['warning', 'overloaded'],
    };
    for (const [condition, nodes] of became) tell(words[condition][0], `${nodeNames(nodes.map(n => n.name))} ${words[condition][1]}`);

    if (before.cluster.in_majority !== v.cluster.in_majority) {
      tell(...v.cluster.in_majority ? ['good', `${v.cluster.node} is with the majority`] : ['critical', `${v.cluster.node} lost the majority`]);
    }
    if (this.moves.length) {
      tell('note', `${count(this.moves.length, 'shard')} passed from ${nodeNames(this.moves.map(m => m.from))} to ${nodeNames(this.moves.map(m => m.to))}`);
    }
    if (before.shards.length && v.shards.length > before.shards.length) {
      tell('note', `${count(v.shards.length - before.shards.length, 'shard')} split, making ${v.shards.length}`);
    }
    const [then, now] = [before.cluster.shards, v.cluster.shards];
    if (!then.unavailable !== !now.unavailable) {
      tell(...now.unavailable ? ['critical', `${count(now.unavailable, 'shard')} unavailable`] : ['good', 'Every shard is available']);
    }
    if (!then.stalled !== !now.stalled) {
      tell(...now.stalled ? ['critical', `${count(now.stalled, 'shard')} stalled`] : ['good', 'No shard is stalled']);
    }
    if (then.under_replicated && !now.under_replicated) tell('good', 'Every shard has all its replicas');
    this.events.splice(maxEvents);
    sessionStorage.setItem(eventsKey, JSON.stringify(this.events));
  }
}

// assess gives each node and each shard the one word that the map shows it by.
function assess(v) {
  for (const n of v.cluster.nodes) {
    const report = v.reports[n.name];
    n.condition = n.state !== 'alive' ? n.state : !report ? 'silent' : report.waiting ? 'waiting' : report.overload ? 'overloaded' : 'alive';
  }
  const present = new Set(v.cluster.nodes.filter(n => n.condition !== 'dead' && n.condition !== 'silent').map(n => n.name));
  const stalled = new Set(Object.values(v.reports).flatMap(report => report.stalled ?? []));
  for (const s of v.shards) {
    s.missing = s.replicas.some(name => !present.has(name));
    s.condition = stalled.has(s.shard) ? 'stalled' : !s.host ? 'hostless' : s.target || s.splitting ? 'moving' : s.missing ? 'short' : 'whole';
  }
}
