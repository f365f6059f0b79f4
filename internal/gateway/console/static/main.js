// The page: it follows the cluster, and shows the view that the address names.

import {actorPath, call, every, signIn} from './api.js';
import {actorView} from './actor.js';
import {actorsView} from './actors.js';
import {callsView, failingCount} from './calls.js';
import {clusterView} from './cluster.js';
import {actorHref, fill, h, plain, refill, short} from './dom.js';
import {parkedView} from './parked.js';
import {Timeline} from './timeline.js';

const $ = selector => document.querySelector(selector);

// A node that runs gives its vitals sooner, whatever has become of the others.
const silenceMs = 2500;

const timeline = new Timeline(), title = document.title;
let view, leave;

// A view has an element, and perhaps an update for each new picture of the cluster.
function route() {
  leave?.abort();
  leave = new AbortController();
  const [, name = '', rest = '', search = ''] = location.hash.split('/');
  const views = {actor: actorView, actors: actorsView, calls: callsView, parked: parkedView};
  try {
    view = (Object.hasOwn(views, name) ? views[name] : clusterView)(decodeURIComponent(rest), leave.signal, decodeURIComponent(search));
    document.title = name === 'actor' ? `${plain(decodeURIComponent(rest))} · ${title}` : title;
  } catch (error) {
    view = {element: h('p.empty.bad', plain(error.message))};
  }
  fill($('main'), view.element);
  for (const link of document.querySelectorAll('nav a')) {
    link.classList.toggle('current', link.hash === `#/${name === 'actor' ? 'actors' : name}`);
  }
  if (timeline.now) view.update?.(timeline);
}

function verdict(severity, text) {
  $('#verdict').className = `pill ${severity}`;
  fill($('#verdict'), text);
}

// An actor's data is then hidden, since it may be erased through another node. Lists empty themselves as their reads fail.
function lostContact(error) {
  document.body.classList.add('stale');
  verdict('critical', error?.status === 403 ? 'Not allowed' : 'No contact');
  const {node, nodes = []} = timeline.now?.cluster ?? {};
  const others = nodes.filter(n => n.name !== node && n.state !== 'dead' && /^https?:/.test(n.url));
  const link = n => [' ', h('a', {href: new URL(`/${location.hash}`, n.url)}, plain(n.name))];
  refill($('#stale'), error?.status ? error.message : 'This node does not answer, so the page is stale.',
    error?.status === 403 ? [' ', h('button', {click: () => signIn('')}, 'Change token')]
      : [' Every other node has this console too', others.length ? [':', others.map(link)] : '.']);
}

async function look() {
  const silence = setTimeout(() => $('#sign-in').open || lostContact(), silenceMs);
  let v;
  try {
    v = await call('/v1/cluster/vitals');
  } catch (error) {
    return lostContact(error);
  } finally {
    clearTimeout(silence);
  }
  document.body.classList.remove('stale');
  timeline.add(v);
  const worst = v.findings[0]?.severity;
  verdict(worst, {critical: 'Critical', warning: 'Degraded'}[worst] ?? 'Healthy');
  fill($('#source'), `as ${v.cluster.node} sees it`);
  const parked = Object.values(v.reports).reduce((sum, r) => sum + r.parked, 0);
  fill($('#parked-count'), parked > 0 && short(parked));
  fill($('#calls-count'), v.cluster.calls_held ? 'held' : failingCount(v) > 0 && short(failingCount(v)));
  view.update?.(timeline);
}

// meant drops the spaces that come with a pasted name, unless they are part of an actor's key.
async function meant(typed) {
  if (typed === typed.trim()) return typed;
  try {
    return (await call(actorPath(typed))).position ? typed : typed.trim();
  } catch {
    return typed; // whose page says what is wrong
  }
}

$('#find').addEventListener('submit', async event => {
  event.preventDefault();
  const typed = event.target.actor.value.trimStart();
  event.target.reset();
  // A bare key is looked for among the actors of the first type.
  location.hash = typed.includes('/') ? actorHref(await meant(typed))
    : `#/actors//${encodeURIComponent(`?${new URLSearchParams({prefix: typed.trim()})}`)}`;
});
addEventListener('hashchange', route);
route();
every(look);
