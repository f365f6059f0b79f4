// The list that leads to an actor: by the start of its key, or by its value in an index.

import {call, pages} from './api.js';
import {actorLink, count, fill, h, json, panel, plain} from './dom.js';

const pageSize = 120;

export function actorsView(type) {
  const tabs = h('span.tabs'), searches = h('.searches'), results = h('div');
  let begun;

  // show lists what read gives, a page at a time. Each search has its own elements, so a late answer to the last one is never seen.
  function show(read, total) {
    const list = h('.listing'), foot = h('p.empty'), sum = h('span.muted');
    async function load(after) {
      try {
        fill(foot, 'Loading…');
        const {items, next} = await read(after);
        list.append(...items.map(a => h('div', h('span.clip', actorLink(`${type}/${a.key}`)), 'value' in a && json(a.value, 40), h('span.muted', count(a.position, 'turn')))));
        fill(foot, next ? [sum, h('button', {click: () => load(next)}, 'More')] : `${count(list.childElementCount, 'actor')} in all.`);
        if (next && !after) total?.().then(n => fill(sum, `${count(n, 'actor')} in all.`), error => fill(sum, plain(error.message)));
      } catch (error) {
        fill(foot, h('span.bad', plain(error.message)));
      }
    }
    fill(results, list, foot);
    load();
  }

  const byKey = query => show(after => pages(`/v1/actors/${encodeURIComponent(type)}?limit=${pageSize}&${query}`, 'actors', pageSize, after));

  function byIndex(name, query) {
    const path = `/v1/indexes/${encodeURIComponent(type)}/${encodeURIComponent(name)}?${query}`;
    show(async (cursor = '') => {
      const page = await call(`${path}&limit=${pageSize}&cursor=${encodeURIComponent(cursor)}`);
      return {items: page.actors, next: page.cursor};
    }, async () => (await call(`${path}&count=true`)).count);
  }

  async function offerIndexes() {
    try {
      const {indexes} = await call(`/v1/indexes/${encodeURIComponent(type)}`);
      searches.append(...indexes.map(x => search(x.name, {eq: 'is', ...x.kind === 'text' && {prefix: 'begins with'}, gte: 'at least', lt: 'below'},
        query => byIndex(x.name, query), x.ready ? h('span.muted', `${x.kind}, version ${x.version}`) : h('span.bad', plain(x.detail)))));
    } catch (error) {
      searches.append(h('p.bad', plain(error.message)));
    }
  }

  return {
    element: panel('Actors with state', tabs, searches, results),
    update({now: {types}}) {
      if (begun) return;
      begun = true;
      type ||= Object.keys(types)[0];
      fill(tabs, Object.keys(types).map(t => h(t === type ? 'a.current' : 'a', {href: `#/actors/${encodeURIComponent(t)}`}, t)));
      fill(searches, search('Key', {prefix: 'begins with'}, byKey));
      byKey('');
      offerIndexes();
    },
  };
}

// search is a form of conditions. Those that are left empty do not count.
function search(title, conditions, run, note) {
  const submit = event => {
    event.preventDefault();
    run(new URLSearchParams([...new FormData(event.target)].filter(([, value]) => value)));
  };
  const field = ([name, words]) => h('input', {name, placeholder: words, 'aria-label': `${title} ${words}`, autocomplete: 'off', spellcheck: 'false'});
  return h('form', {submit}, h('b', title), Object.entries(conditions).map(field), h('button', 'Find'), note);
}
