// The messages that keep failing, and the two things that can be done about one.

import {call, pages} from './api.js';
import {actorLink, count, empty, fill, h, json, moment, panel, pauses, plain, table} from './dom.js';

const most = 200;

export const parkedCount = vitals => Object.values(vitals.reports).reduce((sum, r) => sum + r.parked, 0);

export function parkedView() {
  const parked = h('.body.parked', empty('Loading…')), refused = h('.body.refused', empty('Loading…'));
  const listParked = () => list(parked, '/v1/parked', ['Actor', 'Message', 'Source', 'Parked', 'Failure', ''], parkedRow, 'No message is parked.');
  let counted;
  list(refused, '/v1/refused', ['Actor', 'Message', 'Source', 'Refused', 'Reason'], m => h('tr', cells(m), h('td.grow.wrap', plain(m.reason))), 'None.');
  return {
    element: h('.stack',
      panel('Parked messages', h('span.muted', 'They kept failing. Later mail from the same sender waits behind them.'), parked),
      panel('Refused messages', h('span.muted', 'Their actors said no, and there was no sender to tell.'), refused)),
    update({now}) {
      const n = parkedCount(now), byThisPage = n < counted && parked.querySelector('.outcome > *'); // whose outcome is still to be read
      if (n === counted || !byThisPage && pauses(parked)) return;
      counted = n;
      if (!byThisPage) listParked();
    },
  };
}

// parkedNotice says, on an actor's page, that some of its messages are parked.
export function parkedNotice(actor) {
  const element = h('p.notice.warning');
  let counted = 0;
  async function update({now}) {
    if (counted === parkedCount(now)) return;
    counted = parkedCount(now);
    try {
      const {items, next} = await pages('/v1/parked', 'messages', most), link = text => h('a', {href: '#/parked'}, text);
      const n = items.filter(m => m.actor === actor || m.from === actor).length;
      fill(element, n > 0 ? [link(count(n, 'parked message')), ' to or from this actor. Later mail between the same actors waits.']
        : next && ['Any of this actor’s could be among ', link('many parked messages'), '.']);
    } catch {
      counted = undefined; // to ask again
    }
  }
  return {element, update};
}

async function list(element, path, headings, row, none) {
  try {
    const {items, next, unreachable} = await pages(path, 'messages', most);
    fill(element, items.length ? table(headings, items.map(row)) : empty(none),
      next && empty('There may be more, which keelhaul parked lists.'),
      unreachable.length > 0 && h('p.empty.bad', `This leaves out ${count(unreachable.length, 'shard')} that did not answer.`));
  } catch (error) {
    fill(element, h('p.empty.bad', plain(error.message)));
  }
}

function cells(m) {
  return [h('td.clip', actorLink(m.actor)), h('td', m.message), h('td.clip', m.from ? actorLink(m.from) : m.timer ? `timer ${plain(m.timer)}` : 'a sequel'), h('td.muted', moment(m.time_ms))];
}

function parkedRow(m) {
  const body = h('div'), outcome = h('p.outcome'), actions = h('td.actions');
  const complain = error => fill(outcome, h('span.bad', plain(error.message)));
  const showBody = () => call(`/v1/parked/message?${new URLSearchParams({actor: m.actor, id: m.id})}`).then(whole => fill(body, json(whole.body), whole.crash && h('pre.crash', whole.crash)), complain);
  const act = (verb, done) => {
    fill(outcome, h('span.muted', 'Working…'));
    call(`/v1/parked/${verb}`, {actor: m.actor, id: m.id}).then(({position}) => {
      fill(actions);
      fill(outcome, h('span.ok', position ? `${done} as turn ${position}.` : `${done}.`));
    }, complain);
  };
  fill(actions,
    h('button.retry', {click: () => act('retry', 'Taken')}, 'Retry'),
    h('button.skip', {click: () => confirm(`Skip this ${m.message} for good? It will never be applied.`) && act('skip', 'Skipped')}, 'Skip'));
  return h('tr', cells(m),
    h('td.grow.wrap', plain(m.reason), h('details', {toggle: showBody}, h('summary.muted', `${count(m.tries ?? 0, 'attempt')}, the last on ${m.node}. Show the body and any crash`), body), outcome),
    actions);
}
