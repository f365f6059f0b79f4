// Requests to the node that served the page.

export class Problem extends Error {
  constructor({status, code, detail}) {
    super(detail);
    Object.assign(this, {status, code});
  }
}

const patienceMs = 8000;
const tokenKey = `token ${location.pathname}`; // other prefixes of one origin may be other clusters

// call makes a GET, or with a body a POST. It asks for a token when one is needed.
export async function call(path, body) {
  for (;;) {
    const token = sessionStorage.getItem(tokenKey);
    const response = await fetch(`.${path}`, { // relative, since a proxy may serve the page under a prefix
      method: body ? 'POST' : 'GET',
      body: body && JSON.stringify(body),
      headers: {
        ...token && {Authorization: `Bearer ${token}`},
        ...body && {'Content-Type': 'application/json'},
        ...path.startsWith('/v1/actors/') && {'Keelhaul-Path': path.split('?')[0]},
      },
      cache: 'no-store',
      signal: AbortSignal.timeout(patienceMs),
    });
    const answer = parse(await response.text());
    if (response.ok) return answer;
    if (response.status !== 401) throw new Problem(answer);
    if (token === sessionStorage.getItem(tokenKey)) await signIn(token && 'That token is unknown or has expired.');
  }
}

// parse keeps the digits of integers that a double would round, such as large sums
// of cents. It costs time, so only documents that may have one pay for it.
function parse(text) {
  if (!JSON.rawJSON || !/\d{16}/.test(text)) return JSON.parse(text);
  return JSON.parse(text, (_, value, {source}) => Math.abs(typeof value === 'number' && value) >= 2 ** 53 ? JSON.rawJSON(source) : value);
}

let signingIn; // shared by all the requests that wait for it

export function signIn(why) {
  return signingIn ??= new Promise(resolve => {
    const dialog = document.getElementById('sign-in'), form = dialog.querySelector('form');
    document.getElementById('sign-in-problem').textContent = why;
    form.onsubmit = event => {
      event.preventDefault();
      sessionStorage.setItem(tokenKey, form.token.value.trim());
      form.reset();
      dialog.close();
    };
    dialog.onclose = () => {
      signingIn = undefined;
      resolve();
    };
    dialog.showModal();
  });
}

export function actorPath(actor) {
  const slash = actor.indexOf('/'), segments = [actor.slice(0, slash), actor.slice(slash + 1)];
  if (slash < 1 || !segments[1]) throw new Problem({detail: 'Write an actor as type/key.'});
  // A browser resolves these however they are escaped, and would ask for another route.
  if (segments.some(s => s === '.' || s === '..')) throw new Problem({detail: 'A browser cannot ask for the keys . and ..; use keelhaul get.'});
  return `/v1/actors/${segments.map(encodeURIComponent).join('/')}`;
}

// every runs a task each second until `signal` aborts. A tab that is hidden asks for
// nothing, so a forgotten one costs the cluster nothing.
export async function every(task, signal) {
  while (!signal?.aborted) {
    const second = new Promise(resolve => setTimeout(resolve, 1000));
    if (!document.hidden) await task();
    await second;
  }
}

// pages follows a list's cursors until it has `want` items. Pages may be empty.
export async function pages(path, field, want, after) {
  const found = {items: [], unreachable: []};
  do {
    const page = await call(path + (after ? `${path.includes('?') ? '&' : '?'}after=${encodeURIComponent(after)}` : ''));
    found.items.push(...page[field] ?? []);
    found.unreachable.push(...page.unreachable ?? []);
    found.next = after = page.next;
  } while (after && found.items.length < want);
  return found;
}
