// The list that leads to an actor: by the start of its key, or by its value in an index.

import {call, every, pages} from './api.js';
import {actorLink, byName, clock, count, fill, h, json, panel, plain, refill} from './dom.js';

const pageSize = 120;

export function actorsView(type, signal, asked) {
  const tabs = h('span.tabs'), searches = h('.searches'), results = h('div');
  let begun, showing;

  // The address has the search, so that Back and a reload come to it again: an index's name or none, a "?", and the conditions.
  function run(index, query) {
    history.replaceState(null, '', `#/actors/${encodeURIComponent(type)}/${encodeURIComponent(`${index}?${query}`)}`);
    if (index) byIndex(index, query);
    else byKey(query);
  }
  const [, askedIndex = '', askedQuery = ''] = /^(.*?)\?(.*)$/s.exec(asked) ?? [];
  const filled = new Set();

  // recall fills in the form of that search, once it is there.
  function recall() {
    const key = askedIndex ? `index ${askedIndex}` : 'key', form = [...searches.children].find(f => f.dataset.key === key);
    if (!form || filled.has(key)) return;
    filled.add(key);
    for (const [name, value] of new URLSearchParams(askedQuery)) {
      const input = form.querySelector(`input[name="${CSS.escape(name)}"]`);
      if (input) input.value = value;
    }
  }

  // show follows what read gives, for as many pages as were asked for. Each search has its own elements, so a late answer to the last one is never seen.
  function show(read, total) {
    showing?.abort();
    showing = new AbortController();
    const list = h('.listing'), foot = h('p.empty', 'Loading…');
    let wanted = 1, sum;
    const more = event => { wanted += !event.target.ariaDisabled; event.target.ariaDisabled = true; };
    async function load() {
      try {
        const actors = [];
        let next, loaded = 0;
        do {
          const page = await read(next);
          actors.push(...page.items);
          next = page.next;
        } while (next && ++loaded < wanted);
        if (next && total && sum === undefined) { // once, since it reads the whole range
          sum = '';
          total().then(n => { sum = `${count(n, 'actor')} in all, at ${clock(Date.now())}.`; }, error => { sum = `Not counted at ${clock(Date.now())}: ${plain(error.message)}`; });
        }
        if (!total) actors.sort((a, b) => byName(a.key, b.key)); // an index has an order of its own
        refill(list, actors.map(a => h('div', {'data-key': a.key}, h('span.clip', actorLink(`${type}/${a.key}`)), 'value' in a && json(a.value, 40), h('span.muted', count(a.position, 'turn')))));
        refill(foot, next ? [h('span.muted', sum), h('button', {click: more}, 'More')] : `${count(actors.length, 'actor')} in all.`);
      } catch (error) {
        refill(list);
        refill(foot, h('span.bad', plain(error.message)));
      }
    }
    fill(results, list, foot);
    every(load, AbortSignal.any([signal, showing.signal]));
  }

  const byKey = query => show(after => pages(`/v1/actors/${encodeURIComponent(type)}?limit=${pageSize}&${query}`, 'actors', pageSize, after));

  function byIndex(name, query) {
    const path = `/v1/indexes/${encodeURIComponent(type)}/${encodeURIComponent(name)}?${query}`;
    show(async (cursor = '') => {
      const page = await call(`${path}&limit=${pageSize}&cursor=${encodeURIComponent(cursor)}`);
      return {items: page.actors, next: page.cursor};
    }, async () => (await call(`${path}&count=true`)).count);
  }

  const keySearch = () => search('key', 'Key', {prefix: 'begins with'}, query => {
    const prefix = query.get('prefix')?.trim() ?? ''; // as it is pasted: with spaces, or with its type
    run('', new URLSearchParams(prefix && {prefix: prefix.startsWith(`${type}/`) ? prefix.slice(type.length + 1) : prefix}));
  });

  async function offerIndexes() {
    try {
      const {indexes} = await call(`/v1/indexes/${encodeURIComponent(type)}`);
      refill(searches, keySearch(), indexes.map(x => search(`index ${x.name}`, x.name, {eq: 'is', ...x.kind === 'text' && {prefix: 'begins with'}, gte: 'at least', lt: 'below'},
        query => run(x.name, query), x.ready ? h('span.muted', `${x.kind}, version ${x.version}`) : h('span.bad', plain(x.detail)))));
      recall();
    } catch (error) {
      refill(searches, keySearch(), h('p.bad', plain(error.message)));
    }
  }

  return {
    element: panel('Actors with state', tabs, searches, results),
    update({now: {types}}) {
      if (begun) return;
      begun = true;
      type ||= Object.keys(types)[0];
      fill(tabs, Object.keys(types).map(t => h(t === type ? 'a.current' : 'a', {href: `#/actors/${encodeURIComponent(t)}`}, t)));
      fill(searches, keySearch());
      recall();
      if (askedIndex) byIndex(askedIndex, askedQuery);
      else byKey(askedQuery);
      every(offerIndexes, signal);
    },
  };
}

// search is a form of conditions. Those that are left empty do not count, but where a value can be the empty text,
// an empty form finds that, and another button lists all. Searches cannot be combined, so one empties the others.
function search(key, title, conditions, run, note) {
  const findsEmpty = 'eq' in conditions && 'prefix' in conditions;
  const submit = event => {
    event.preventDefault();
    const all = event.submitter?.name === 'all';
    for (const form of event.target.parentNode.querySelectorAll('form')) if (all || form !== event.target) form.reset();
    const given = [...new FormData(event.target)].filter(([, value]) => value);
    run(new URLSearchParams(findsEmpty && !all && !given.length ? {eq: ''} : given));
  };
  const field = ([name, words]) => h('input', {name, 'data-key': name, placeholder: words, 'aria-label': `${title} ${words}`, autocomplete: 'off', spellcheck: 'false'});
  return h('form', {submit, 'data-key': key}, h('b', title), Object.entries(conditions).map(field), h('button', 'Find'),
    findsEmpty && h('button', {name: 'all'}, 'All'), note);
}
