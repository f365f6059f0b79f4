package gate_test

import (
	"database/sql"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// phase is a stage under another name.
type phase stage

func (p phase) MarshalText() ([]byte, error)     { return stage(p).MarshalText() }
func (p *phase) UnmarshalText(text []byte) error { return (*stage)(p).UnmarshalText(text) }

// renumbered is a release in which another stage comes first.
func renumbered[V any]() gate.Release {
	defer func(was []string) { stages = was }(stages)
	stages = []string{"loaded", "booked", "returned"}
	return state[V]()
}

func TestVerdictsOnTypesWithMethods(t *testing.T) {
	type (
		staged struct {
			Cents int64
			Trip  struct{ Stage stage }
		}
		mayBeStaged struct {
			Cents int64
			Stage *stage
		}
	)
	address, converted := message[[]netip.Addr](), message[[]netip.Prefix](convert[[]netip.Addr, []netip.Prefix]())
	gained := history(state[cents](), state[staged]())
	for _, c := range []struct {
		name    string
		record  gate.Record
		release gate.Release
		want    string
	}{
		{"the same", history(address), address, "admitted"},
		{"a retyped word", history(address), message[[]netip.Prefix](), `refused "Is[]" was stored as a net/netip.Addr, and is now a net/netip.Prefix`},
		{"a renamed one", history(state[stage]()), state[phase](), "admitted"},
		{"a retyped one with a Convert", history(address), converted, "admitted"},
		{"its restart", history(address, converted), converted, "admitted"},
		{"its rollback", history(address, converted), address, "warned"},
		{"that Convert deleted", history(address, converted), message[[]netip.Prefix](), "refused"},
		{"a Convert back that would never run", history(address, converted), message[[]netip.Addr](convert[[]netip.Prefix, []netip.Addr]()), "refused"},
		{"a retyped one with a Migrate", history(state[netip.Addr]()), state(migrate[netip.Addr, netip.Prefix]()), "admitted"},
		{"a Migrate from the new type", history(state[netip.Addr]()), state(migrate[netip.Prefix, netip.Prefix]()), "refused"},

		{"a renumbered enum", history(state[staged]()), renumbered[staged](), "admitted"},
		{"the same, where some values lack it", gained, renumbered[staged](), "refused That was `\"booked\"`, and is now `\"loaded\"`"},
		{"once those are retired", must.Get(gained.Without(state[cents]()[0].Name())), renumbered[staged](), "admitted"},
		{"or if they have a nil for it", history(state[cents](), state[mayBeStaged]()), renumbered[mayBeStaged](), "admitted"},

		{"a new field behind a sql.Null", history(state[sealed[sql.Null[cents]]]()), state[sealed[sql.Null[noted]]](), "refused has other Go fields"},
	} {
		verdict, says, _ := strings.Cut(c.want, " ")
		if got := summary(c.record.Judge(c.release)); !strings.HasPrefix(got, verdict) || !strings.Contains(got, says) {
			t.Errorf("%s is %s", c.name, got)
		} else if next := c.record.With(c.release); !next.Knows(c.release) || len(next.Lacks(c.release)) > 0 {
			t.Errorf("%s is not known once it is recorded", c.name)
		}
	}
}

func TestTypesAreRecordedOnlyFromTheirClusterVersion(t *testing.T) {
	for _, old := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			before := before12(state[stage]())
			r := &register{record: before.String(), old: old}
			g, _ := r.start(t, before, state[stage]())
			time.Sleep(time.Second)
			if record := must.Get(g.Record(t.Context())); !g.Open() || (record.Schemas[0].Leaves == nil) != old {
				t.Errorf("before that version: %v; the record is %v", old, record)
			}
		})
	}
}

func TestBugGateKeepsAnOmittedZeroFromBecomingAGivenOne(t *testing.T) {
	type (
		Terms struct {
			Rate int `json:",omitempty"`
		}
		embedding struct{ *Terms }
		pointing  struct {
			Rate *int `json:",omitempty"`
		}
	)
	upgraded := before12(state[embedding]()).With(state[embedding]())
	checkVerdicts(t, []verdictCase{{"a later pointer", upgraded, state[pointing](), "refused"}})
}
