// The messages that keep failing, and the two things that can be done about one.

import {call, pages} from './api.js';
import {skipCall} from './calls.js';
import {actorLink, count, fill, h, isService, json, moment, panel, plain, sender} from './dom.js';
import {liveList, orders} from './list.js';

export function parkedView(_, signal) {
  const done = h('div', {role: 'status'});
  const messages = {field: 'messages', command: 'keelhaul parked', key: m => `${m.id ?? m.position} ${m.time_ms} ${m.actor}`};
  const parked = liveList(h('.body.parked'), {...messages, path: '/v1/parked', none: 'No message is parked.',
    headings: ['Actor', 'Message', 'Source', 'Parked', 'Failure', ''], row: m => parkedRow(m, done)}, signal);
  const refused = liveList(h('.body'), {...messages, path: '/v1/refused', none: 'None.',
    headings: ['Actor', 'Message', 'Source', 'Refused', 'Reason'], row: m => [cells(m), h('td.grow.wrap', plain(m.reason))]}, signal);
  return {element: h('.stack',
    panel('Parked messages', h('span.muted', 'They kept failing. Later mail from the same sender waits behind them.'), done, parked),
    panel('Refused messages', h('span.muted', 'Their actors said no, and there was no sender to tell.'), refused))};
}

function cells(m) {
  return [h('td.clip', actorLink(m.actor)), h('td', m.message), h('td.clip', m.from ? sender(m.from) : m.timer ? `timer ${plain(m.timer)}` : 'a sequel'), h('td.muted', moment(m.time_ms))];
}

const whole = m => call(`/v1/parked/message?${new URLSearchParams({actor: m.actor, id: m.id})}`);

async function unpark(m, verb, done) {
  const {position} = await call(`/v1/parked/${verb}`, {actor: m.actor, id: m.id});
  return `${m.actor}: ${done}${position ? ` as turn ${position}` : ''}.`;
}

// To skip a call as a message would drop its sequel too, and its actor would wait for good.
async function skip(m) {
  const itsCall = isService(m.from) && await callOf(m);
  if (itsCall) return skipCall(itsCall);
  return confirm(`Skip this ${m.message} to ${plain(m.actor)} for good? It will never be applied.`) && unpark(m, 'skip', 'Skipped');
}

// callOf finds the call that is parked as m. There is none if m is a sequel that has its answer.
async function callOf(m) {
  const {items, unreachable} = await pages('/v1/calls?failing=true', 'calls', Infinity);
  const parked = items.filter(c => c.actor === m.actor && c.parked), found = parked.find(c => c.parked_id === m.id);
  // A host of an earlier release gives no parked_id.
  if (!found && (unreachable.length || parked.some(c => !c.parked_id))) throw new Error('This may be a call. Look for it on the Calls page.');
  return found;
}

function parkedRow(m, done) {
  const body = h('.own');
  const showBody = () => whole(m).then(w => fill(body, json(w.body), w.crash && h('pre.crash', w.crash)), error => fill(body, h('span.bad', plain(error.message))));
  const {outcome, actions} = orders(done, {Retry: () => unpark(m, 'retry', 'Taken'), Skip: () => skip(m)});
  return [cells(m),
    h('td.grow.wrap', plain(m.reason), h('details', {toggle: showBody}, h('summary.muted', `${count(m.tries ?? 0, 'attempt')}, the last on ${m.node}. Show the body and any crash`), body), outcome),
    actions];
}
