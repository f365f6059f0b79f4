// The list that leads to an actor: by the start of its key, or by its value in an index.

import {call, pages} from './api.js';
import {actorLink, actorsHref, count, empty, fill, h, json, panel, plain} from './dom.js';

const pageSize = 120;

// readableTypes gives what the vitals' types would, to a token that may not have those.
export async function readableTypes() {
  const names = Object.keys((await call('/openapi.json')).components.schemas);
  const readable = {};
  for (const type of names.flatMap(name => name.match(/^([a-z].*)\.State$/)?.[1] ?? [])) {
    try {
      await call(`/v1/actors/${type}?limit=1`);
    } catch (error) {
      if (error.status === 403) continue;
    }
    readable[type] = names.filter(name => name.startsWith(`${type}.Value.`)).map(name => name.split('.Value.')[1]);
  }
  return readable;
}

export function actorsView(signal, type, firstQuery = '', firstIndex = '') {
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

  // The address has the search, so that going back from an actor returns to it.
  function find(index, query) {
    history.replaceState(null, '', actorsHref(type, query, index));
    if (index) byIndex(index, query);
    else byKey(query);
  }

  // search is a form of conditions. Those that are left empty do not count.
  function search(index, conditions, note) {
    const title = index || 'Key', first = new URLSearchParams(index === firstIndex ? firstQuery : '');
    const submit = event => {
      event.preventDefault();
      find(index, new URLSearchParams([...new FormData(event.target)].filter(([, value]) => value)));
    };
    const field = ([name, words]) => h('input', {name, value: first.get(name) ?? '', placeholder: words, 'aria-label': `${title} ${words}`, autocomplete: 'off', spellcheck: 'false'});
    return h('form', {submit}, h('b', title), Object.entries(conditions).map(field), h('button', 'Find'), note);
  }

  async function offerIndexes() {
    try {
      const {indexes} = await call(`/v1/indexes/${encodeURIComponent(type)}`);
      searches.append(...indexes.map(x => search(x.name, {eq: 'is', ...x.kind === 'text' && {prefix: 'begins with'}, gte: 'at least', lt: 'below'},
        x.ready ? h('span.muted', `${x.kind}, version ${x.version}`) : h('span.bad', plain(x.detail)))));
    } catch (error) {
      searches.append(h('p.bad', plain(error.message)));
    }
  }

  return {
    element: panel('Actors with state', tabs, searches, results),
    setTypes(types) {
      if (begun) return;
      begun = true;
      type ||= Object.keys(types)[0];
      if (!type) return fill(results, empty('This token may read no actor.'));
      fill(tabs, Object.keys(types).map(t => h(t === type ? 'a.current' : 'a', {href: actorsHref(t)}, t)));
      fill(searches, search('', {prefix: 'begins with'}));
      find(firstIndex, firstQuery);
      offerIndexes();
    },
  };
}
