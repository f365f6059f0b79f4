package values

import (
	"reflect"
	"sync"
	"unsafe"
)

// loader is a type that fills in what is not stored. Only one that is declared [ByFields] counts, since any other may have such a method by chance.
type loader interface{ Loaded() }

var loaderCodecs sync.Map // of *Codec, by reflect.Type

// Load is [Codec.Loaded] for a client, which has no codec. It passes over a type that cannot be stored.
func Load(pointer any) {
	t := reflect.TypeOf(pointer).Elem()
	known, ok := loaderCodecs.Load(t)
	if !ok {
		c, _ := ForState(t)
		known, _ = loaderCodecs.LoadOrStore(t, c)
	}
	if c := known.(*Codec); c != nil {
		c.Loaded(pointer)
	}
}

// children returns the nodes that lie directly within a node.
func (n *node) children() (within []*node) {
	for _, f := range n.fields {
		within = append(within, f.node)
	}
	if n.key != nil {
		within = append(within, n.key)
	}
	if n.elem != nil {
		within = append(within, n.elem)
	}
	return within
}

// all returns a node and those within it, each once.
func (n *node) all() []*node {
	all, seen := []*node{n}, map[*node]bool{n: true}
	for i := 0; i < len(all); i++ {
		for _, child := range all[i].children() {
			if !seen[child] {
				all, seen[child] = append(all, child), true
			}
		}
	}
	return all
}

func noteLoaders(root *node) {
	all := root.all()
	for changed := true; changed; {
		changed = false
		for _, n := range all {
			loads := n.loaded || len(n.loaders) > 0
			for _, child := range n.children() {
				loads = loads || child.loads
			}
			n.loads, changed = loads, changed || loads != n.loads
		}
	}
}

// load calls each Loaded, those of the parts before that of the whole. It leaves a map's keys alone.
func (n *node) load(p unsafe.Pointer) {
	if !n.loads {
		return
	}
	copied := func(of *node, v reflect.Value) reflect.Value {
		v = withAddress(v)
		of.load(v.Addr().UnsafePointer())
		return v
	}
	switch {
	case n.kinds != nil:
		for i, held := 0, n.at(p).Elem(); held.IsValid() && i < len(n.kinds); i++ {
			if held.Type() == n.kinds[i] && held.Kind() != reflect.Pointer {
				n.at(p).Set(copied(n.fields[i].elem, held))
			} else if held.Type() == n.kinds[i] && !held.IsNil() {
				n.fields[i].elem.load(held.UnsafePointer())
			}
		}
	case n.kind == kindStruct:
		for _, f := range n.fields {
			f.load(unsafe.Add(p, f.offset))
		}
		for _, embedded := range n.loaders {
			if at := embedded.follow(p, false); at != nil {
				reflect.NewAt(embedded.typ, at).Interface().(loader).Loaded()
			}
		}
	case n.kind == kindPointer && n.target(p) != nil:
		n.elem.load(n.target(p))
	case n.kind == kindList || n.kind == kindArray:
		for i := range n.at(p).Len() {
			n.elem.load(n.at(p).Index(i).Addr().UnsafePointer())
		}
	case n.kind == kindMap:
		for key, elem := range n.at(p).Seq2() {
			n.at(p).SetMapIndex(key, copied(n.elem, elem))
		}
	}
	if n.loaded {
		reflect.NewAt(n.typ, p).Interface().(loader).Loaded()
	}
}
