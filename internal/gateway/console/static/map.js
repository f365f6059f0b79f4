// The map: a tile for each node, by zone, with a pip for each shard that it hosts.
// Colour is kept for trouble, so that three bad tiles stand out among three hundred.

import {byName, bytes, count, fill, h, meter, nodeNames, number, panel, refill, short, svg} from './dom.js';

const maxPips = 96, arcMs = 8000;
const maxArcs = 24; // more would hide the map, and its colours tell that story anyway

const legend = {whole: 'Whole', short: 'Lacks a replica', moving: 'Moving', hostless: 'No host', stalled: 'Stalled'};
const trouble = {dead: 'down', silent: 'no answer', waiting: 'not ready', overloaded: 'overloaded', joining: 'joining', draining: 'draining'};

export function clusterMap() {
  const zones = h('.zones'), arcs = svg('svg.arcs'), board = h('.board', zones, arcs);
  const keySpace = svg('svg.keys', {viewBox: '0 0 16384 1', preserveAspectRatio: 'none', role: 'img', 'aria-label': 'The shards, in order of key'});
  const counts = h('.legend'), detail = h('.detail');
  const tiles = new Map();
  let v, layout, pointedAt;

  function arrange(nodes) {
    board.className = `board ${nodes.length > 60 ? 'dense' : nodes.length > 12 ? 'medium' : 'roomy'}`;
    // Names such as parcelwise-17 differ only at the end, which is all that fits a small tile.
    const stems = new Set(nodes.map(n => n.name.replace(/\d+$/, '')));
    const label = name => nodes.length > 60 && stems.size === 1 && name.length > 5 ? name.match(/\d*$/)[0] : name;
    tiles.clear();
    fill(zones, [...Map.groupBy(nodes, n => n.zone ?? '')].sort(([a], [b]) => byName(a, b)).map(([zone, members]) =>
      h('.zone', zone && h('h3', zone, h('span.muted', count(members.length, 'node'))), h('.tiles', members.map(({name}) => {
        const point = () => pointAt(name), leave = () => pointAt();
        const tile = h('.tile', {tabindex: 0, 'data-node': name, mouseenter: point, focus: point, mouseleave: leave, blur: leave});
        tiles.set(name, {tile, label: label(name)});
        return tile;
      })))));
  }

  function drawTiles(nodes) {
    // A shard without a host is shown where it would rather be.
    const shardsAt = Map.groupBy(v.shards, s => s.host || s.replicas[0]);
    const busiest = Math.max(1, ...Object.values(v.reports).map(r => r.load.turns));
    for (const n of nodes) {
      const {tile, label} = tiles.get(n.name), report = v.reports[n.name], shards = shardsAt.get(n.name) ?? [];
      tile.dataset.condition = n.condition;
      refill(tile,
        h('.line', h('b', label), h('span.rate', trouble[n.condition] ?? `${short(Math.round(report.load.turns))}/s`)),
        h('.pips', shards.slice(0, maxPips).map(s => h(`i.${s.condition}`))),
        h('.facts', report ? `${count(report.hosting.length, 'shard')} · ${count(report.actors, 'actor')} active` : count(n.replicas, 'replica')),
        meter(report?.load.turns / busiest));
    }
  }

  function drawKeySpace() {
    const fine = v.shards.length > 256; // too narrow for gaps; trouble is widened to a pixel
    const box = s => `M${s.start} 0H${s.end - (fine ? 0 : Math.min(24, (s.end - s.start) / 3))}V1H${s.start}z`;
    const by = Object.groupBy(v.shards, s => pointedAt && s.host === pointedAt ? 'mine' : s.condition);
    keySpace.classList.toggle('fine', fine);
    fill(keySpace, [...Object.keys(legend), 'mine'].map(tone => by[tone] && svg(`path.${tone}`, {d: by[tone].map(box).join('')})));
  }

  // pointAt describes a node, and marks those that share a shard with it.
  function pointAt(name) {
    pointedAt = name;
    const n = v.cluster.nodes.find(n => n.name === name), r = v.reports[name];
    const peers = new Set(v.shards.filter(s => s.replicas.includes(name)).flatMap(s => s.replicas));
    for (const [other, {tile}] of tiles) tile.classList.toggle('peer', peers.has(other));
    drawKeySpace();
    const fact = (label, value) => h('span', h('span.muted', label), ' ', value);
    if (!n) return refill(detail, h('span.muted', 'Above, the shards in order of key. Point at a node for its figures, and the nodes that it shares shards with.'));
    refill(detail, h('b', n.name), fact('on', n.machine), fact('replicas', n.replicas), n.directory && fact('keeps', 'the directory'), r ? [
      fact('turns/s', number(r.load.turns)), fact('sync p99', `${number(r.load.sync_duration.p99_ms)} ms`), fact('cores', number(r.load.cores)),
      fact('memory', bytes(r.memory_bytes)), fact('disk', `${bytes(r.disk_used_bytes)}, ${bytes(r.disk_free_bytes)} free`), r.waiting,
    ] : fact('shares shards with', nodeNames([...peers].filter(p => p !== name), 8)));
  }

  // drawMoves draws an arc from each old host to its heir, which fades away.
  function drawMoves(moves) {
    const origin = board.getBoundingClientRect();
    const anchor = name => {
      const box = tiles.get(name).tile.getBoundingClientRect();
      return [box.x + box.width * .6 - origin.x, box.y + box.height * .7 - origin.y];
    };
    const pairs = new Map(moves.filter(m => tiles.has(m.from) && tiles.has(m.to)).map(m => [`${m.from} ${m.to}`, m]));
    if (arcs.childElementCount + pairs.size > maxArcs) return;
    for (const {from, to} of pairs.values()) {
      const [x1, y1] = anchor(from), [x2, y2] = anchor(to);
      const bow = Math.min(Math.hypot(x2 - x1, y2 - y1) / 4, 70);
      const arc = svg('g', svg('path', {d: `M${x1} ${y1}Q${(x1 + x2) / 2} ${(y1 + y2) / 2 - bow} ${x2} ${y2}`, pathLength: 1}), svg('circle', {cx: x2, cy: y2, r: 3}));
      arcs.append(arc);
      setTimeout(() => arc.remove(), arcMs);
    }
  }

  return {
    element: panel('Nodes and shards', counts, board, keySpace, detail),
    update(timeline) {
      v = timeline.now;
      const nodes = v.cluster.nodes.toSorted((a, b) => byName(a.name, b.name));
      const wanted = JSON.stringify(nodes.map(n => [n.name, n.zone]));
      if (wanted !== layout) arrange(nodes);
      layout = wanted;
      drawTiles(nodes);
      pointAt(pointedAt);
      drawMoves(timeline.moves);
      const by = Object.groupBy(v.shards, s => s.condition);
      refill(counts, Object.entries(legend).map(([condition, label]) => h('span', h(`i.${condition}`), label, h('b', number(by[condition]?.length ?? 0)))));
    },
  };
}
