package journal

import (
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const KindReceipt, KindSent, KindErasure = byte(kindReceipt), byte(kindSent), byte(kindErasure)

// GrowOlder adds to the shard's age. Nothing else may use the session meanwhile.
func (s *Session) GrowOlder(by time.Duration) { s.bornAge += by }

func (s *Session) Padding() pb.Padding { return s.meta.Load().Padding }

// FinishErasures is that part of [Session.Maintain] alone.
func (s *Session) FinishErasures() { _ = s.finishErasures() }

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

// NumberAsAfterRecovery numbers the next mail to an actor as an earlier cluster version did in a shard's first epoch.
func NumberAsAfterRecovery(to string) Aside {
	return func(d *Draft) error {
		d.put(kindSent, to, &pb.Count{Last: seriesNumbers})
		return nil
	}
}

// ParkInherited parks mail as such a version did, without its number in the count.
func ParkInherited(p *pb.Stuck, last uint64) Aside {
	return func(d *Draft) error {
		d.put(kindReceived, p.Record.From, &pb.Count{Last: last, Parked: true})
		return d.putParked(IDOf(p), p)
	}
}
