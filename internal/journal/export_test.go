package journal

import (
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const KindReceipt = byte(kindReceipt)

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }

func (s *Session) Padding() pb.Padding { return s.meta.Load().Padding }

// AsVersion3 makes the stubs that an aside leaves expire, as those of cluster version 3 did.
func AsVersion3(change Aside) Aside {
	return func(d *Draft) error {
		err := change(d)
		for _, w := range d.turn.Writes {
			w.Expires = kind(w.Kind) == kindReceipt
		}
		return err
	}
}
