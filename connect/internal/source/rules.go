package source

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// rules say how each kind of record gets its actor and its id. Under another rule a record would count again.
type rules struct {
	KindFrom string            `json:"kind_from"`
	Digests  map[string]uint32 `json:"digests"` // by kind
}

func (m *mapping) rules() rules {
	r := rules{KindFrom: places(m.Message.Kind(), ""), Digests: map[string]uint32{}}
	kinds := []string{""}
	if len(m.Message.Names) > 0 {
		kinds = slices.Collect(maps.Keys(m.Message.Names))
	}
	for _, kind := range kinds {
		declared := m.declared[m.Message.For(kind)]
		r.Digests[kind] = crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %s %s%s", m.Type, places(m.Key, declared.KeyFrom), places(m.ID, declared.IDFrom), m.own("")))
	}
	return r
}

// places says where a value is taken from. It is all one whether the file names a field, or the message, or both.
func places(s config.Selector, declared string) string {
	fields := []string{"", string(s.Field), declared}
	slices.Sort(fields)
	return fmt.Sprintf("%q %q", s.Header, slices.Compact(fields)[1:])
}

// agree reports whether every record that both have a message for gets the same actor and id from both.
func (r rules) agree(other rules) bool {
	for kind, digest := range r.Digests {
		if r.KindFrom == other.KindFrom {
			if theirs, both := other.Digests[kind]; both && theirs != digest {
				return false
			}
			continue
		}
		for _, theirs := range other.Digests { // its records may be of any kind there
			if theirs != digest {
				return false
			}
		}
	}
	return true
}

// after adds the kinds that only some earlier rules have, since those may come back.
func (r rules) after(earlier rules) rules {
	all := map[string]uint32{}
	if r.KindFrom == earlier.KindFrom {
		maps.Copy(all, earlier.Digests)
	}
	maps.Copy(all, r.Digests)
	return rules{r.KindFrom, all}
}

// rule is one digest for all kinds, which fits in a bookmark. It decides where the ledger has no [rules] for that.
func (m *mapping) rule() uint32 {
	text := fmt.Appendf(nil, "%q %q %q %q %q%s", m.Type, m.Key.Header, m.Key.Field, m.ID.Header, m.ID.Field, m.own(""))
	for _, name := range m.Message.All() {
		if d := m.declared[name]; d != (api.Webhook{}) {
			text = fmt.Appendf(text, " %q %q %q", name, d.KeyFrom, d.IDFrom)
		}
	}
	return crc32.ChecksumIEEE(text)
}
