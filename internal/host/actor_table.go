package host

import (
	"iter"
	"maps"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// actorTable is a shard's activations. It goes by their hashes, so that to drop one need not read its name,
// which has left the processor's cache by then. The shard's lock guards it.
type actorTable struct {
	byHash map[uint64]*activation // the first of a list, by [activation.sameHash]
	count  int
}

// find returns nil if the actor has no activation.
func (t *actorTable) find(actor ident.Actor) *activation {
	a := t.byHash[journal.HashOf(actor)]
	for a != nil && a.actor != actor {
		a = a.sameHash
	}
	return a
}

func (t *actorTable) add(a *activation) {
	if t.byHash == nil {
		t.byHash = map[uint64]*activation{}
	}
	a.sameHash = t.byHash[a.name.Hash()]
	t.byHash[a.name.Hash()] = a
	t.count++
}

func (t *actorTable) remove(a *activation) {
	t.count--
	switch before := t.byHash[a.name.Hash()]; {
	case before == a && a.sameHash == nil:
		delete(t.byHash, a.name.Hash())
	case before == a:
		t.byHash[a.name.Hash()] = a.sameHash
	default:
		for before.sameHash != a {
			before = before.sameHash
		}
		before.sameHash = a.sameHash
	}
}

func (t *actorTable) all() iter.Seq[*activation] {
	return func(yield func(*activation) bool) {
		for _, a := range t.byHash {
			for ; a != nil; a = a.sameHash {
				if !yield(a) {
					return
				}
			}
		}
	}
}

// shrink frees the room of those that have been removed, which a map never does.
func (t *actorTable) shrink() {
	rest := make(map[uint64]*activation, len(t.byHash))
	maps.Copy(rest, t.byHash)
	t.byHash = rest
}
