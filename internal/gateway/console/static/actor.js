// One actor, followed live.

import {actorPath, call, every} from './api.js';
import {actorLink, count, duration, empty, fill, h, isService, json, moment, number, panel, plain, refill, sender, table} from './dom.js';

const pageSize = 25, rereadMs = 10_000;

export function actorView(actor, signal) {
  const path = actorPath(actor);
  const facts = h('.detail'), problem = h('p.bad'), state = h('.body'), timers = h('.body'), outbox = h('.body');
  const history = h('.body.history'), pager = h('span.pager', {tabindex: -1}), held = h('.stack.held');
  let collections = [];
  let position = 0, pinned; // pinned is the last turn to show, unless that is the latest
  let recoveries, shown;

  function pin(to) {
    pinned = to;
    const first = (pinned ?? position) - pageSize + 1;
    const go = (label, where) => h('button', {'data-key': label, click: event => turnTo(where(), event.target)}, label);
    refill(pager, pinned !== undefined && [h('span.muted', `paused at turn ${number(pinned)} `), go('Latest', () => undefined)],
      pinned + pageSize < position && go('Newer', () => pinned + pageSize), first > 1 && go('Older', () => (pinned ?? position) - pageSize));
  }

  function turnTo(last, button) {
    pin(last);
    if (!button.isConnected) pager.focus();
    shown = undefined;
    fill(history);
    showHistory().catch(complain);
  }

  // Old turns change too: a later one erases them, a recovery replaces them, and they expire.
  const version = () => `${pinned} ${position} ${recoveries}`;

  async function showHistory() {
    const last = Math.min(pinned ?? position, position), first = Math.max(1, last - pageSize + 1), reading = version();
    if (reading === shown?.version && performance.now() < shown.until) return;
    const turns = [];
    for (let from = first; from <= last;) { // a page may be cut short for its size
      const page = (await call(`${path}/history?from=${from}&limit=${last - from + 1}`)).turns.filter(t => t.position <= last);
      turns.push(...page);
      from = (page.at(-1)?.position ?? last) + 1;
    }
    if (reading !== version()) return;
    shown = {version: reading, until: performance.now() + rereadMs};
    pin(pinned);
    // To open a turn keeps to its page, or a busy actor's could never be read.
    const stay = () => pin(pinned ?? Number(history.querySelector('td.num').textContent));
    refill(history, turns.length
      ? table(['#Turn', '#Token', 'Node', 'Time', 'Message', 'Source', 'Body'], turns.map((t, i) => turnRow(t, turns[i - 1], stay)).reverse())
      : empty(position ? 'These turns are older than the cluster keeps.' : 'This actor has had no turn.'));
  }

  const complain = error => fill(problem, plain(error.message));

  async function refresh() {
    let wasRead = false;
    try {
      const [read, pending, place] = await Promise.all([call(path), call(`${path}/pending`), call(`${path}/placement`)]);
      wasRead = true;
      element.classList.remove('unread');
      const fact = (label, value) => h('span', h('span.muted', label), ' ', value);
      ({position, recoveries} = read);
      refill(facts, fact('turns', number(position)), fact('shard', place.shard), fact('host', place.host), fact('replicas', place.replicas.join(', ')));
      refill(state, json(read.state));
      refill(timers, drawTimers(pending));
      refill(outbox, drawOutbox(pending));
      const items = await Promise.all(collections.map(name => call(`${path}/collections/${name}?limit=${pageSize}`)));
      refill(held, items.map((page, i) => drawCollection(collections[i], page)));
      await showHistory();
      fill(problem);
    } catch (error) {
      complain(error);
      if (!wasRead) element.classList.add('unread'); // what is shown may since have been erased
    }
  }

  const element = h('.actor',
    h('.title', h('h1.mono', plain(actor)), facts, problem),
    h('.stack', panel('State', '', state), panel('Timers and calls', '', timers), panel('Outbox', '', outbox), held),
    panel('History', pager, history));
  every(refresh, signal);
  return {
    element,
    update({now: {types}}) { collections = new Map(Object.entries(types)).get(actor.split('/')[0]) ?? []; },
  };
}

// A turn under a new token is the first after a failover, and is marked so.
function turnRow(t, before, opened) {
  const fenced = before && before.token !== t.token;
  const source = t.from ? sender(t.from) : t.timer ? `timer ${plain(t.timer)}` : [t.sent_by && `${plain(t.sent_by)}: `, plain(t.id ?? t.exchange)];
  const ending = endingOf(t), reason = t.reason ?? t.result?.reason;
  const body = h('details', {toggle: () => fill(whole, json(t.body), t.result && json(t.result))}, h('summary.clip', {click: opened}, json(t.body, 120)));
  const whole = body.appendChild(h('.own'));
  return h(fenced ? 'tr.fenced' : 'tr', {'data-key': `${t.position} ${t.token} ${t.erased} ${JSON.stringify([t.body, t.result]).length}`},
    h('td.num', t.position), h('td.num', h('span.token', {title: fenced ? 'A new host took over here' : ''}, t.token)), h('td', {title: t.build ? `build ${t.build}` : ''}, t.node), h('td.muted', moment(t.time_ms)),
    h('td', t.message, t.outcome !== 'applied' && h('span.tag', t.outcome), ending && h('span.tag', ending),
      t.redo_of && h('span.tag', `redo of ${t.redo_of}`)),
    h('td.clip.mono.muted', source),
    h('td.grow', t.erased ? h('span.muted', 'erased') : body, reason && h('p.bad.clip', {title: plain(reason)}, plain(reason))));
}

// A sequel is applied however its call or question ended, so its own outcome does not tell a paid debit from another.
function endingOf({result, from}) {
  if (!result || result.outcome === 'replied') return undefined;
  return result.outcome === 'refused' ? (isService(from) ? 'declined' : 'question refused') : result.outcome.replace('_', ' ');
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
    h('td.grow.wrap', t.message, t.parked && h('span.tag', 'parked'), t.attempts > 0 && h('span.tag', count(t.attempts, 'attempt')),
      t.held && h('span.tag', 'held'), t.last_error && h('p.bad.wrap', plain(t.last_error))),
    h('td.num', {title: moment(t.due_ms)}, t.held ? 'when released' : due(t.due_ms), t.every_ms > 0 && `, every ${duration(t.every_ms)}`)))),
  more_timers && empty('There are more.')];
}

function drawOutbox({outbox, more_outbox}) {
  if (!outbox.length) return empty('All its mail is delivered.');
  return [table(['To', 'Message', '#Number'], outbox.map(m => h('tr', h('td.clip', actorLink(m.to)), h('td', m.message ?? 'an answer'), h('td.num', m.number)))),
    more_outbox && empty('There is more.')];
}
