// Lists that follow the cluster, and the orders that can be given about their rows.

import {every, pages} from './api.js';
import {count, empty, fill, h, plain, refill, table} from './dom.js';

const most = 200;

// liveList reads a list of all shards again and again. Without an answer it shows the error, and no old rows.
export function liveList(element, {path, field, command, headings, key, row, none}, signal) {
  every(async () => {
    try {
      const {items, next, unreachable} = await pages(path, field, most);
      const rows = [...new Map(items.map(item => [key(item), item]))].map(([id, item]) => h('tr', {'data-key': id}, row(item)));
      refill(element, rows.length ? table(headings, rows) : empty(none),
        next && empty(`There may be more, which ${command} lists.`),
        unreachable.length > 0 && h('p.empty.bad', `This leaves out ${count(unreachable.length, 'shard')} that did not answer.`));
    } catch (error) {
      refill(element, h('p.empty.bad', plain(error.message)));
    }
  }, signal);
  return fill(element, empty('Loading…'));
}

// orders makes a row's buttons, which give one order at a time. An order returns what it has done, or nothing
// if the user thought better of it. That is told in `done`, since the row is about to go.
export function orders(done, byLabel) {
  const outcome = h('p.outcome.own');
  const buttons = Object.entries(byLabel).map(([label, order]) => h(`button.${label.toLowerCase()}`, {click: event => give(order, event)}, label));
  async function give(order, event) {
    if (event.detail > 1 || event.target.ariaDisabled) return; // a double click's second half may even meet the next row
    for (const button of buttons) button.ariaDisabled = true; // a disabled one would lose the focus
    fill(outcome, h('span.muted', 'Working…'));
    try {
      const said = await order();
      fill(outcome);
      if (said) return fill(done, h('p.outcome.empty', {tabindex: -1}, h('span.ok', plain(said)))).firstChild.focus({preventScroll: true});
    } catch (error) {
      fill(outcome, h('span.bad', plain(error.message)));
      if (!outcome.isConnected) fill(done, outcome);
    }
    for (const button of buttons) button.ariaDisabled = null;
  }
  return {outcome, actions: h('td.actions.own', buttons)};
}
