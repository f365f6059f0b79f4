package journal

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Whether an id expires is decided by the release that takes its turn, and a later one may decide otherwise. So
// an id that is not found says nothing of a copy from before the retention, unless its kind of message has never
// had ForgetID. A shard notes each kind that has, as a waiver. Both halves of a split keep them all.

func waiverOf(actorType, message string) uint64 {
	return digest(appendText(nil, actorType), []byte(message))[0] | 1 // never zero
}

// waive has the draft's entry note that a message's id expires, unless the shard has that already.
func (d *Draft) waive(message string) {
	a, _ := ident.ParseActor(d.actor.address)
	if waiver := waiverOf(a.Type, message); !slices.Contains(d.actor.s.meta.Load().Waivers, waiver) {
		d.waiver = waiver
	}
}

// stampWaivers has an entry begin the notes, unless the shard has them.
func (s *tenure) stampWaivers(e *pb.Entry) { e.NotesWaivers = s.meta.Load().WaiversFromMs == 0 }

// applyWaivers must come before the entry's age is applied.
func applyWaivers(meta *pb.Meta, e *pb.Entry) {
	if e.NotesWaivers && meta.WaiversFromMs == 0 {
		meta.WaiversFromMs = meta.AgeMs + 1
	}
	for _, waiver := range e.Waivers {
		if !slices.Contains(meta.Waivers, waiver) {
			meta.Waivers = append(meta.Waivers, waiver)
		}
	}
}

// MayHaveForgotten reports whether a message that was first sent so long ago can have left an id that expires.
// The shard's age runs no faster than time, so a doubt that is younger than the notes lies within them.
func (s *tenure) MayHaveForgotten(actorType, message string, sentAgo time.Duration) bool {
	meta := s.meta.Load()
	from := meta.WaiversFromMs
	if from == 0 {
		from = meta.AgeMs + 1
	}
	unnoted := from > 1 && s.AgeMs()-int64(from) < sentAgo.Milliseconds()
	return unnoted || slices.Contains(meta.Waivers, waiverOf(actorType, message)) || slices.Contains(meta.Waivers, waiverOf(actorType, anyMessage))
}
