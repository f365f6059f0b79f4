// The calls that wait for their services: those that fail, and those that are held.

import {call, pages} from './api.js';
import {actorLink, count, empty, fill, h, json, moment, panel, plain, table} from './dom.js';

const most = 200;

export function callsView() {
  const notice = h('div'), failing = h('.body.parked'), all = h('.body.parked');
  let shown;
  return {
    element: h('.stack', notice,
      panel('Failing calls', h('span.muted', 'They are tried again under the same keys, unless they are parked for doubt.'), failing),
      panel('Pending calls', h('span.muted', 'All that have no answer yet.'), all)),
    // The lists are read again only when the picture changes, so that a button stays where it is.
    update({now}) {
      const hold = now.cluster.calls_held, picture = `${hold} ${failingCount(now)}`;
      if (picture === shown) return;
      shown = picture;
      fill(notice, hold && h('p.empty.bad', 'Calls are held since a restore or a recovery. Compare them with each service’s books, and then run ',
        h('code', `keelhaul calls release --hold ${hold}`)));
      list(failing, '/v1/calls?failing=true', 'No call is failing.');
      list(all, '/v1/calls', 'No call is pending.');
    },
  };
}

export function failingCount(vitals) {
  return Object.values(vitals.reports).reduce((sum, r) => sum + (r.failing_calls?.count ?? 0), 0);
}

async function list(element, path, none) {
  try {
    const {items, next, unreachable} = await pages(path, 'calls', most);
    const calls = [...new Map(items.map(c => [`${c.id} ${c.actor}`, c])).values()];
    fill(element, calls.length ? table(['Actor', 'Service', 'Name', 'Made', 'Last error', ''], calls.map(row)) : empty(none),
      next && empty('There may be more, which keelhaul calls lists.'),
      unreachable.length > 0 && h('p.empty.bad', `This leaves out ${count(unreachable.length, 'shard')} that did not answer.`));
  } catch (error) {
    fill(element, h('p.empty.bad', plain(error.message)));
  }
}

function row(c) {
  const outcome = h('p.outcome'), actions = h('td.actions');
  const skip = () => call('/v1/calls/skip', {actor: c.actor, id: c.id}).then(() => {
    fill(actions);
    fill(outcome, h('span.ok', 'No further attempt is made.'));
  }, error => fill(outcome, h('span.bad', plain(error.message))));
  fill(actions, h('button.skip', {click: () => confirm(`End this call to ${c.service} without an answer? The service may have acted on it.`) && skip()}, 'Skip'));
  const tags = [c.held && 'held', c.parked && 'parked', c.ending && 'ending', c.key_may_differ ? 'may repeat under another key' : c.may_repeat && 'may repeat'];
  return h('tr', h('td.clip', actorLink(c.actor)), h('td', c.service), h('td.clip.mono', plain(c.name ?? '')), h('td.muted', c.made_ms ? moment(c.made_ms) : ''),
    h('td.grow.wrap', plain(c.last_error ?? ''), tags.map(tag => tag && h('span.tag', tag)),
      h('details', h('summary.muted', `${count(c.attempts, 'attempt')}. Show the key and the request`), h('p.mono', c.key), json(c.request ?? null)), outcome),
    actions);
}
