package journal

import (
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An actor keeps the latest epoch of each [api.Producer] that it has taken a turn for. The row is
// a bar on all earlier epochs, and is stored like one. The name of any other bar has a space.

func epochName(stream uint64) string { return barMark + strconv.FormatUint(stream, 16) }

// ProducerEpoch is the latest that the actor has had of a stream, or 0.
func (a *Actor) ProducerEpoch(stream uint64) (uint64, error) {
	bar, err := a.findReceipt(epochName(stream))
	return bar.GetRequest(), err
}

func (d *Draft) raiseEpoch(p api.Producer) error {
	if p.Epoch == 0 {
		return nil
	}
	latest, err := d.actor.ProducerEpoch(p.Stream)
	if err == nil && p.Epoch > latest {
		d.put(kindReceipt, epochName(p.Stream), &pb.Receipt{Request: p.Epoch})
	}
	return err
}
