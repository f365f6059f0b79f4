package journal

import (
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const KindReceipt, KindSent, KindErasure = byte(kindReceipt), byte(kindSent), byte(kindErasure)

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }

func (s *Session) Padding() pb.Padding { return s.meta.Load().Padding }

// PutInherited writes a row as an earlier cluster version did for mail: a stub, or else a tally.
func PutInherited(name string, value []byte) Aside {
	return func(d *Draft) error {
		if isStub([]byte(name)) {
			d.write(kindReceipt, nil, []byte(name), value, false)
		} else {
			d.write(kindSent, nil, []byte(name), value, false)
		}
		return nil
	}
}
