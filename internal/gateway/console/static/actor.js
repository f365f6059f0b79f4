// One actor, followed live.

import {actorPath, call, every} from './api.js';
import {actorLink, actorsHref, count, duration, empty, fill, h, json, moment, number, panel, pauses, plain, refill, table} from './dom.js';
import {parkedNotice} from './parked.js';

const pageSize = 25;

export function actorView(signal, actor = '') {
  const path = actorPath(actor);
  const facts = h('.detail'), problem = h('p.bad'), state = h('.body'), timers = h('.body'), outbox = h('.body');
  const history = h('.body.history'), pager = h('span.pager'), held = h('.stack.held');
  const unborn = h('p.notice.first'), parked = parkedNotice(actor);
  let collections = [];
  let position = 0, pinned; // pinned is the last turn to show, unless that is the latest
  let shown;

  async function showHistory() {
    const last = pinned ?? position, first = Math.max(1, last - pageSize + 1);
    if (last === shown || pauses(history)) return;
    const turns = [];
    for (let from = first; from <= last;) { // a page may be cut short for its size
      const page = (await call(`${path}/history?from=${from}&limit=${last - from + 1}`)).turns.filter(t => t.position <= last);
      turns.push(...page);
      from = (page.at(-1)?.position ?? last) + 1;
    }
    if (pauses(history)) return; // a click may have begun meanwhile
    shown = last;
    // A button outlives the page that it was made for, so it moves from whichever is shown.
    const go = (label, by) => h('button', {click: () => { pinned = by && shown + by; shown = undefined; fill(history); fill(pager); refresh(); }}, label);
    refill(pager, pinned !== undefined && go('Latest'), pinned + pageSize < position && go('Newer', pageSize), first > 1 && go('Older', -pageSize));
    fill(history, turns.length
      ? table(['#Turn', '#Token', 'Node', 'Time', 'Message', 'Source', 'Body'], turns.map((t, i) => turnRow(t, turns[i - 1])).reverse())
      : empty(position ? 'These turns are older than the cluster keeps.' : 'This actor has had no turn.'));
  }

  async function refresh() {
    try {
      const [read, pending, place] = await Promise.all([call(path), call(`${path}/pending`), call(`${path}/placement`)]);
      const fact = (label, value) => h('span', h('span.muted', label), ' ', value);
      position = read.position;
      refill(facts, fact('turns', number(position)), fact('shard', place.shard), fact('host', place.host), fact('replicas', place.replicas.join(', ')));
      refill(unborn, position === 0 && drawUnborn(actor));
      refill(state, json(read.state));
      refill(timers, drawTimers(pending));
      refill(outbox, drawOutbox(pending));
      const items = await Promise.all(collections.map(name => call(`${path}/collections/${name}?limit=${pageSize}`)));
      refill(held, items.map((page, i) => drawCollection(collections[i], page)));
      await showHistory();
      fill(problem);
    } catch (error) {
      fill(problem, plain(error.message));
    }
  }

  every(refresh, signal);
  return {
    element: h('.actor',
      h('.title', h('h1.mono', plain(actor)), facts, problem, unborn, parked.element),
      h('.stack', panel('State', '', state), panel('Timers and calls', '', timers), panel('Outbox', '', outbox), held),
      panel('History', pager, history)),
    update: parked.update,
    setTypes(types) { collections = new Map(Object.entries(types)).get(actor.split('/')[0]) ?? []; },
  };
}

// Every key can be read, so a mistyped one would look like a real actor whose figures are all zero.
function drawUnborn(actor) {
  const slash = actor.indexOf('/'), type = actor.slice(0, slash), key = actor.slice(slash + 1), prefix = key.trim();
  return ['No such actor yet: nothing has been sent to it. ', prefix !== key && 'This key begins or ends with a space. ',
    h('a', {href: actorsHref(type, new URLSearchParams({prefix}))}, `Find keys that begin with “${plain(prefix)}”`)];
}

// A turn under a new token is the first after a failover, and is marked so.
function turnRow(t, before) {
  const fenced = before && before.token !== t.token;
  const source = t.from ? actorLink(t.from) : t.timer ? `timer ${plain(t.timer)}` : [t.sent_by && `${plain(t.sent_by)}: `, plain(t.id ?? t.exchange)];
  const body = h('details', {toggle: () => fill(whole, json(t.body), t.result && json(t.result))}, h('summary.clip', json(t.body, 120)));
  const whole = body.appendChild(h('div'));
  return h(fenced ? 'tr.fenced' : 'tr',
    h('td.num', t.position), h('td.num', h('span.token', {title: fenced ? 'A new host took over here' : ''}, t.token)), h('td', t.node), h('td.muted', moment(t.time_ms)),
    h('td', t.message, t.outcome !== 'applied' && h('span.tag', t.outcome), t.erased && h('span.tag', 'erased')), h('td.clip.mono.muted', source),
    h('td.grow', body, t.reason && h('p.bad.clip', {title: plain(t.reason)}, plain(t.reason))));
}

function drawCollection(name, {length, items, next}) {
  const row = item => h('tr', h('td.clip.mono', plain(item.key)), h('td.grow.wrap', json(item.value, 200)));
  return panel(name, h('span.muted', next && `the first ${items.length} of `, count(length, 'item')), length > 0 && h('.body', table(['Key', 'Value'], items.map(row))));
}

function drawTimers({timers, more_timers}) {
  if (!timers.length) return empty('None.');
  const due = ms => ms > Date.now() ? `in ${duration(ms - Date.now())}` : 'now';
  return [table(['Name', 'Message', '#Due'], timers.map(t => h('tr',
    h('td.clip.mono', t.service ? `call to ${t.service}` : t.name ? plain(t.name) : 'question'),
    h('td', t.message, t.parked && h('span.tag', 'parked'), t.attempts > 0 && h('span.tag', count(t.attempts, 'attempt')),
      t.held && h('span.tag', 'held'), t.last_error && h('p.bad.wrap', plain(t.last_error))),
    h('td.num', {title: moment(t.due_ms)}, t.held ? 'when released' : due(t.due_ms), t.every_ms > 0 && `, every ${duration(t.every_ms)}`)))),
  more_timers && empty('There are more.')];
}

function drawOutbox({outbox, more_outbox}) {
  if (!outbox.length) return empty('All its mail is delivered.');
  return [table(['To', 'Message', '#Number'], outbox.map(m => h('tr', h('td.clip', actorLink(m.to)), h('td', m.message ?? 'an answer'), h('td.num', m.number)))),
    more_outbox && empty('There is more.')];
}
