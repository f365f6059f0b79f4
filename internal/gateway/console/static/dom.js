// Building elements and wording values. Strings only ever become text nodes.

// h('td.num', {title: 'x'}, child, ...) makes an element. Empty children are left out.
export function h(spec, ...rest) {
  const [tag, ...classes] = spec.split('.');
  return dress(document.createElement(tag || 'div'), classes, rest);
}

export function svg(spec, ...rest) {
  const [tag, ...classes] = spec.split('.');
  return dress(document.createElementNS('http://www.w3.org/2000/svg', tag), classes, rest);
}

function dress(element, classes, rest) {
  if (classes.length) element.classList.add(...classes.filter(Boolean));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  return fill(element, ...rest);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(c => c || c === 0));
  return element;
}

// refill is fill for what is redrawn every second. It always shows the new content, and changes only what
// differs, so that the focus, a click that has begun, a selection and an opened row outlast it.
//
// An element that stays keeps its listeners. So one whose listeners depend on its data needs a data-key, on
// itself or on its row, which changes with that data. What is in an element of the class "own" is left to them.
export function refill(element, ...children) {
  patchChildren(element, fill(element.cloneNode(), ...children));
}

function patchChildren(element, model) {
  const kind = node => `${node.nodeName} ${node.dataset?.key}`;
  const spare = Map.groupBy(element.childNodes, kind);
  const pairs = [...model.childNodes].map(next => [spare.get(kind(next))?.shift(), next]);
  for (const node of [...spare.values()].flat()) node.remove();
  // To move a node would take the focus from it, so the others go round that one.
  const nodes = pairs.map(([old, next]) => old ? patch(old, next) : next);
  let at = element.firstChild;
  for (const node of nodes) {
    if (node === at || node.contains(document.activeElement)) at = node.nextSibling;
    else element.insertBefore(node, at);
  }
}

function patch(node, model) {
  if (node.isEqualNode(model)) return node;
  if (node instanceof Text) return Object.assign(node, {data: model.data});
  if (node.classList.contains('own')) return node;
  for (const name of new Set([...node.getAttributeNames(), ...model.getAttributeNames()])) {
    if (name === 'open') continue;
    if (name === 'style') node.style.cssText = model.style.cssText; // the content policy forbids the attribute
    else if (model.hasAttribute(name)) node.setAttribute(name, model.getAttribute(name));
    else node.removeAttribute(name);
  }
  patchChildren(node, model);
  return node;
}

export const panel = (title, aside, ...body) => h('section.panel', h('.head', h('h2', title), aside), body);

export const empty = text => h('p.empty', text);

// A heading that begins with '#' is of a column of numbers.
export function table(headings, rows) {
  const th = name => name.startsWith('#') ? h('th.num', name.slice(1)) : h('th', name);
  return h('table', h('thead', h('tr', headings.map(th))), h('tbody', rows));
}

export function meter(share) {
  const bar = h('i');
  bar.style.width = `${100 * Math.min(share || 0, 1)}%`;
  return h('span.meter', bar);
}

// plain spells out the characters that are invisible or turn text around, so that
// one key cannot pass for another.
export const plain = (text = '') => text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, c => `\\u{${c.codePointAt(0).toString(16)}}`);

export const actorHref = actor => `#/actor/${encodeURIComponent(actor)}`;

export const actorLink = actor => h('a.mono', {'data-key': actor, href: actorHref(actor), title: plain(actor)}, plain(actor));

// Mail comes from an actor, and an answer may come from a service, which has no page.
export const isService = from => from?.startsWith('service/');

export const sender = from => isService(from) ? plain(from) : actorLink(from);

const maxShown = 20_000; // characters of a document, which may have millions

// json shows a document: indented, or on one line of at most `limit` characters.
export function json(value, limit) {
  const whole = JSON.stringify(value ?? null, null, limit ? 0 : 2), shown = whole.slice(0, limit ?? maxShown);
  const parts = shown.split('\n').map(plain).join('\n').split(/("(?:[^"\\]|\\.)*(?:":?|$))/);
  const coloured = parts.map((part, i) => i % 2 ? h(part.endsWith(':') ? 'span.key' : 'span.text', part) : part);
  return h(limit ? 'span.json' : 'pre.json', coloured, shown.length < whole.length && h('span.muted', ` … ${number(whole.length - shown.length)} more`));
}

// prose sets a finding's `commands` and --flags as code.
export const prose = text => text.split(/(`[^`]*`|--[a-z-]+)/).map((part, i) => i % 2 ? h('code', part.replaceAll('`', '')) : part);

export function number(n) {
  const digits = n >= 100 ? 0 : n >= 1 ? 1 : 2;
  return n.toLocaleString('en-US', {maximumFractionDigits: digits});
}

export const short = n => n.toLocaleString('en-US', {notation: 'compact', maximumSignificantDigits: 3}).replace('K', 'k');

export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  return `${number(n / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

export const clock = ms => new Date(ms).toLocaleTimeString('en-GB');

export const moment = ms => `${new Date(ms).toLocaleDateString('sv')} ${clock(ms)}`;

export function duration(ms) {
  const [size, unit] = [[864e5, 'd'], [36e5, 'h'], [6e4, 'min']].find(([size]) => ms >= 2 * size) ?? [1e3, 's'];
  return `${number(Math.round(ms / size))} ${unit}`;
}

export const byName = new Intl.Collator('en', {numeric: true}).compare;

// nodeNames lists a few nodes, and counts many.
export function nodeNames(list, most = 5) {
  const all = [...new Set(list)].sort(byName);
  return all.length > most ? count(all.length, 'node') : all.join(', ');
}
