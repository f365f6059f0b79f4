// The calls that wait for their services: those that fail, and those that are held.

import {call} from './api.js';
import {actorLink, count, h, json, moment, panel, plain, refill} from './dom.js';
import {liveList, orders} from './list.js';

export function callsView(_, signal) {
  const notice = h('div'), done = h('div', {role: 'status'});
  const list = (path, none) => liveList(h('.body.parked'), {path, none, field: 'calls', command: 'keelhaul calls',
    headings: ['Actor', 'Service', 'Name', 'Made', 'Last error', ''], key: c => `${c.id} ${c.actor}`, row: c => row(c, done)}, signal);
  return {
    element: h('.stack', h('div', notice, done),
      panel('Failing calls', h('span.muted', 'They are tried again under the same keys, unless they are parked for doubt.'), list('/v1/calls?failing=true', 'No call is failing.')),
      panel('Pending calls', h('span.muted', 'All that have no answer yet.'), list('/v1/calls', 'No call is pending.'))),
    update({now}) {
      const hold = now.cluster.calls_held;
      refill(notice, hold && h('p.empty.bad', 'Calls are held since a restore or a recovery. Compare them with each service’s books, and then run ',
        h('code', `keelhaul calls release --hold ${hold} --keys FILE`)),
      (now.cluster.held_services ?? []).map(s => h('p.empty.bad', `An operator has held the calls to ${s.service}. To let them leave, run `,
        h('code', `keelhaul calls release --service ${s.service}`))));
    },
  };
}

export function failingCount(vitals) {
  return Object.values(vitals.reports).reduce((sum, r) => sum + (r.failing_calls?.count ?? 0), 0);
}

// skipCall is the one way in which the console ends a call. Its sequel runs, and is told so.
export async function skipCall(c) {
  if (!confirm(`End this call to ${c.service} by ${plain(c.actor)} without an answer? The service may have acted on it.`)) return;
  await call('/v1/calls/skip', {actor: c.actor, id: c.id});
  return `${c.actor}: No further attempt is made.`;
}

function row(c, done) {
  const {outcome, actions} = orders(done, {Skip: () => skipCall(c)});
  const tags = [c.held && 'held', c.parked && 'parked', c.ending && 'ending', c.key_may_differ ? 'may repeat under another key' : c.may_repeat && 'may repeat'];
  return [h('td.clip', actorLink(c.actor)), h('td', c.service), h('td.clip.mono', plain(c.name ?? '')), h('td.muted', c.made_ms ? moment(c.made_ms) : ''),
    h('td.grow.wrap', plain(c.last_error ?? ''), tags.map(tag => tag && h('span.tag', tag)),
      h('details', h('summary.muted', `${count(c.attempts, 'attempt')}. Show the key and the request`), h('p.mono', c.key), json(c.request ?? null)), outcome),
    actions];
}
