// The page: it follows the cluster, and shows the view that the address names.

import {call, every, signIn} from './api.js';
import {actorView} from './actor.js';
import {actorsView, readableTypes} from './actors.js';
import {callsView, failingCount} from './calls.js';
import {clusterView} from './cluster.js';
import {actorHref, actorsHref, fill, h, plain, short} from './dom.js';
import {parkedCount, parkedView} from './parked.js';
import {Timeline} from './timeline.js';

const $ = selector => document.querySelector(selector);

const timeline = new Timeline();
const silenceMs = 2500; // a node gives up on its peers well before this
let view, leave;
let types; // that may be read, each with its collections

// A view has an element. It may have an update for each new picture of the cluster, and a setTypes.
function route() {
  if (document.body.className === 'limited' && !location.hash.startsWith('#/actor')) return location.replace('#/actors');
  leave?.abort();
  leave = new AbortController();
  const [, name = '', ...rest] = location.hash.split('/');
  const views = {actor: actorView, actors: actorsView, calls: callsView, parked: parkedView};
  try {
    view = (Object.hasOwn(views, name) ? views[name] : clusterView)(leave.signal, ...rest.map(decodeURIComponent));
  } catch (error) {
    view = {element: h('p.empty.bad', plain(error.message))};
  }
  fill($('main'), view.element);
  for (const link of document.querySelectorAll('nav a')) {
    link.classList.toggle('current', link.hash === `#/${name === 'actor' ? 'actors' : name}`);
  }
  updateView();
  entitle();
}

function updateView() {
  if (types) view.setTypes?.(types);
  if (timeline.now) view.update?.(timeline);
}

// A hidden tab asks for nothing, so its title must give no verdict.
function entitle() {
  const place = $('main h1') ?? $('nav .current')?.firstChild;
  document.title = [!document.hidden && $('#verdict').textContent, place?.textContent.trim(), 'Keelhaul'].filter(Boolean).join(' · ');
}

function verdict(severity, text) {
  $('#verdict').className = `pill ${severity}`;
  fill($('#verdict'), text);
  entitle();
}

function loseContact(error) {
  document.body.className = 'stale';
  verdict('critical', 'No contact');
  fill($('#source'), error?.status ? error.message : 'This node does not answer. Every other node has this console too.');
}

// A token for some actors sees nothing of the cluster, and may still browse those.
async function limitToToken(error) {
  if (document.body.className === 'limited') return;
  types = await readableTypes();
  document.body.className = 'limited';
  const readable = Object.keys(types).length > 0;
  verdict('second', readable ? 'Limited token' : 'Not allowed');
  fill($('#source'), !readable && error.message, h('button', {click: () => signIn('').then(() => location.reload())}, 'Change token'));
  route();
}

async function look() {
  let v;
  const silence = setTimeout(() => $('#sign-in').open || loseContact(), silenceMs);
  try {
    v = await call('/v1/cluster/vitals');
  } catch (error) {
    return error.status === 403 ? limitToToken(error).catch(loseContact) : loseContact(error);
  } finally {
    clearTimeout(silence);
  }
  document.body.className = '';
  types = v.types;
  timeline.add(v);
  const worst = v.findings[0]?.severity;
  verdict(worst, {critical: 'Critical', warning: 'Degraded'}[worst] ?? 'Healthy');
  fill($('#source'), `as ${v.cluster.node} sees it`);
  fill($('#parked-count'), parkedCount(v) > 0 && short(parkedCount(v)));
  fill($('#calls-count'), v.cluster.calls_held ? 'held' : failingCount(v) > 0 && short(failingCount(v)));
  updateView();
}

$('#find').addEventListener('submit', event => {
  event.preventDefault();
  const text = event.target.actor.value.trimStart(), type = text.replace(/\/?$/, '');
  location.hash = Object.hasOwn(types ?? {}, type) ? actorsHref(type) : actorHref(text);
  event.target.reset();
});
addEventListener('hashchange', route);
document.addEventListener('visibilitychange', entitle);
route();
every(look);
