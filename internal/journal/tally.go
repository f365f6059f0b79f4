package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The marks begin the names of tallies, among the [kindSent] rows.
const (
	sentMark     = "\xfd"
	receivedMark = "\xfc"
)

// tallyName names the tally of a scope's mail, or with a detail that of some of it.
func tallyName(mark string, id app.Cause, detail []byte) string {
	if detail != nil {
		id = id.Then(0, string(detail))
	}
	return mark + string(id)
}

func bodyDigest(body []byte) []byte { return digest(nil, app.Unmarked(body)).bytes() }

// tallies are those that one draft reads and changes. They are kept for the actor's life, as stubs are,
// and like those are in no filter, where they would crowd out its ids.
type tallies struct {
	actor   *Actor
	none    bool // are stored
	rows    map[string]*pb.Tally
	changed []string // in order, so that a turn's entry is the same from run to run
	dirty   map[string]bool
	err     error
}

// get gives an empty tally if there is none.
func (ts *tallies) get(name string) *pb.Tally {
	if ts.rows == nil {
		ts.rows, ts.dirty = map[string]*pb.Tally{}, map[string]bool{}
	}
	if ts.rows[name] == nil {
		ts.rows[name] = new(pb.Tally)
		if !ts.none && ts.err == nil {
			_, ts.err = ts.actor.search(kindSent, name, ts.rows[name])
		}
	}
	return ts.rows[name]
}

func (ts *tallies) change(name string) *pb.Tally {
	tally := ts.get(name)
	if !ts.dirty[name] {
		ts.dirty[name], ts.changed = true, append(ts.changed, name)
	}
	return tally
}

func (ts *tallies) save(d *Draft) {
	for _, name := range ts.changed {
		d.show(d.write(kindSent, nil, []byte(name), codec.Encode(ts.rows[name]), false))
	}
}
