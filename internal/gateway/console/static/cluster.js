// The first view: plots, the map, and what needs attention.

import {actorLink, bytes, clock, count, duration, empty, h, meter, number, panel, prose, refill, table} from './dom.js';
import {clusterMap} from './map.js';
import {plot} from './plot.js';

export function clusterView() {
  const timed = (spread, field) => spread[field] || undefined;
  const plots = [
    plot('Throughput', 'a second', [
      {label: 'sends', tone: 'first', value: l => l.sends},
      {label: 'turns', tone: 'second', value: l => l.turns}]),
    plot('Time to answer a send', 'ms', [
      {label: 'median', tone: 'first', value: l => timed(l.send_duration, 'p50_ms')},
      {label: 'p99', tone: 'second', value: l => timed(l.send_duration, 'p99_ms')}]),
    plot('Errors', 'a second', [
      {label: 'unavailable', tone: 'critical', value: l => l.unserved},
      {label: 'shed', tone: 'warning', value: l => l.shed},
      {label: 'failed', tone: 'second', value: l => l.handler_failures}]),
  ];
  const map = clusterMap();
  const findings = live('Findings', drawFindings), events = live('Events', drawEvents);
  const hot = live('Hot actors', drawHot), repair = live('Repair', drawRepair), balance = live('Balance', drawBalance);
  const slow = live('Slowest handlers', drawSlow), failing = live('Failing and refusing handlers', drawFailing);
  const parts = [...plots, map, findings, events, hot, repair, balance, slow, failing];
  return {
    element: h('.cluster',
      plots.map(p => p.element),
      h('.wide.stack', map.element, h('.pair', hot.element, h('.stack', repair.element, balance.element)),
        h('.pair', slow.element, failing.element)),
      h('.side.stack', findings.element, events.element)),
    update: timeline => parts.forEach(part => part.update(timeline)),
  };
}

// live is a panel that draw fills: it returns what goes beside the title, and the body.
function live(title, draw) {
  const aside = h('span.muted'), body = h('.body');
  return {
    element: panel(title, aside, body),
    update(timeline) {
      // A list of links holds still under the pointer or the focus, or a click would open another row's.
      if (body.querySelector('a') && body.matches(':hover, :focus-within')) return refill(aside, 'held still');
      const [beside, ...content] = draw(timeline);
      refill(aside, beside);
      refill(body, content);
    },
  };
}

function drawFindings({now: v}) {
  const answering = `${number(Object.keys(v.reports).length)} of ${count(v.cluster.nodes.length, 'node')} answering`;
  return [answering,
    v.findings.every(f => f.severity === 'note') && h('.finding.good', h('p', 'Nothing is wrong.')),
    v.findings.map(f => h(`.finding.${f.severity}`, h('p', f.problem), h('p.muted', prose(f.advice))))];
}

function drawEvents({events}) {
  return ['since this page was opened', events.length
    ? events.map(e => h(`.event.${e.tone}`, h('time', clock(e.time)), h('span', e.text)))
    : empty('Failures, failovers and splits appear here.')];
}

function drawHot({now: {load}}) {
  if (!load.hot) return ['', empty(load.measured ? 'No actor is taking turns.' : 'Measuring…')];
  return ['', h('.hot', table(['Actor', 'Host', '', '#Turns/s'], load.hot.map(a =>
    h('tr', {'data-key': a.actor}, h('td.clip', actorLink(a.actor)), h('td.muted', a.node), h('td', meter(a.turns / load.hot[0].turns)), h('td.num', number(Math.round(a.turns)))))))];
}

// worst lists the handlers for which a figure of their totals is highest.
const worst = (v, figure) => (v.handlers ?? []).filter(x => figure(x.total) > 0).sort((a, b) => figure(b.total) - figure(a.total)).slice(0, 5);

const handlerRow = (x, ...figures) => h('tr', {'data-key': `${x.type}/${x.message}`},
  h('td.clip.mono.grow', `${x.type}/${x.message}`), figures.map(n => h('td.num', number(n))));

function drawSlow({now: v}) {
  const meanMs = total => total.run_ns / 1e6 / total.runs, slow = worst(v, meanMs);
  return ['in this build', slow.length
    ? table(['Handler', '#Mean ms', '#Over 100 ms', '#Turns/s'], slow.map(x => handlerRow(x, meanMs(x.total), x.total.slow_runs, x.turns)))
    : empty('No handler has run.')];
}

function drawFailing({now: v}) {
  const failing = worst(v, total => total.failed + total.refused);
  return ['in this build', failing.length
    ? table(['Handler', '#Failed', '#Refused', '#Both/s'], failing.map(x => handlerRow(x, x.total.failed, x.total.refused, x.failures + x.refusals)))
    : empty('No handler has failed or refused.')];
}

function drawRepair({now: v, repair}) {
  if (!repair) return ['', empty(v.shards.length ? `All ${count(v.shards.length, 'shard')} have their replicas where they belong.` : 'There are no shards yet.')];
  const moving = v.shards.filter(s => s.target || s.splitting);
  const without = (word, these, those) => these.filter(name => !those.includes(name)).map(name => `${word} ${name}`);
  const change = s => [...without('joining', s.target, s.replicas), ...without('leaving', s.replicas, s.target)].join(', ') || 'changing its host';
  const awaited = v.shards.filter(s => !s.target).flatMap(s => s.replicas.filter(name => !v.reports[name]));
  const row = (what, state) => h('tr', h('td', what), h('td.muted.num.grow.clip', state));
  return [`for ${duration(v.time_ms - repair.since)}`,
    h('.progress',
      h('p', h('span', h('b', number(repair.most - repair.left)), ` of ${count(repair.most, 'shard')} done`),
        h('span.muted', moving.length ? `copying ${bytes(v.load.copied_bytes)}/s` : 'nothing is moving yet')),
      meter(1 - repair.left / repair.most)),
    h('table', h('tbody', [
      ...moving.map(s => row(`Shard ${s.shard}`, s.target ? change(s) : 'splitting')),
      ...[...Map.groupBy(awaited, name => name)].map(([name, its]) => row(count(its.length, 'replica'), `waiting for ${name}`)),
    ].slice(0, 4)))];
}

// drawBalance finds the one node in hundreds that is worse off than the rest.
function drawBalance({now: v}) {
  const reports = Object.entries(v.reports);
  const row = (label, value, format) => {
    const sorted = reports.map(([name, r]) => ({name, value: value(r)})).sort((a, b) => a.value - b.value), most = sorted.at(-1);
    return h('tr', h('td', label), h('td.num.muted', format(sorted[sorted.length >> 1].value)), h('td.num', format(most.value)), h('td.muted.clip', most.name));
  };
  return ['', reports.length > 0 && table(['For each node', '#Median', '#Most', 'On'], [
    row('Cores in use', r => r.load.cores, number),
    row('Memory', r => r.memory_bytes, bytes),
    row('Disk', r => r.disk_used_bytes, bytes),
    row('Sync, p99', r => r.load.sync_duration.p99_ms, ms => `${number(ms)} ms`),
  ])];
}
