package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A meter counts beats: those of its own timer, or those that it is told of.
type meter struct{ Beats int }

const meterInterval = 10 * time.Second

// metering is a beat, and as a client's message sets the timer.
type metering struct {
	To     actor.Key[meter]
	Summed bool // one message tells of all of a turn's beats
}

func (m metering) Apply(t *actor.Turn[meter]) error {
	t.State.Beats += t.Beats()
	switch {
	case t.Beats() == 0:
		t.RepeatTimer("beat", t.Now().Add(meterInterval), meterInterval, m)
	case m.Summed:
		actor.Send(t, m.To, metered{Beats: t.Beats()})
	default:
		for i := range t.Beats() {
			actor.Send(t, m.To, metered{Beats: 1, Due: t.Due().Add(time.Duration(i) * meterInterval)})
		}
	}
	return nil
}

type metered struct {
	Beats int
	Due   time.Time
}

func (m metered) Apply(t *actor.Turn[meter]) error {
	t.State.Beats += m.Beats
	return nil
}

// afterLostBeats has a recovery lose three beats whose mail has arrived. They fire again as one, at once.
func afterLostBeats(t *testing.T, summed bool, then func(*shards)) {
	inShards(t, 2, 1, func(s *shards) {
		s.start([]actor.Definition{actor.Define("meter", actor.On[metering]("metering"), actor.On[metered]("metered"))})
		from := ident.Actor{Type: "meter", Key: keyIn(s.all[0].desc.Range, "meter", "from")}
		to := ident.Actor{Type: "meter", Key: keyIn(s.all[1].desc.Range, "meter", "to")}
		s.Must(<-s.post(from, "metering", "start", metering{actor.Key[meter](to.Key), summed}))
		survivor := s.copyOf(0)
		time.Sleep(3 * meterInterval)
		s.recover(survivor)
		then(s)
		var sender, receiver meter
		s.state(from, &sender)
		s.state(to, &receiver)
		if sender.Beats < 4 {
			s.t.Fatalf("the story failed: %d beats", sender.Beats)
		} else if sender.Beats != receiver.Beats {
			s.t.Errorf("the sum is wrong: %d beats were charged as %d", sender.Beats, receiver.Beats)
		}
		s.wantParked(0)
	})
}

func TestOneMessageForEachBeatNeedsNoOperatorAfterARecovery(t *testing.T) {
	afterLostBeats(t, false, func(*shards) { time.Sleep(meterInterval) })
}

func TestSumOfLostBeatsComesRightIfItIsLeftParked(t *testing.T) {
	afterLostBeats(t, true, func(s *shards) {
		time.Sleep(meterInterval)
		s.wantParked(1)
		time.Sleep(4*meterInterval + meterInterval/2)
	})
}

// The message for three beats is a repeat and nothing else, so the operator skips it: before the fourth beat, around it, or later.
func TestSkipOfASumOfBeatsLosesNoLaterOne(t *testing.T) {
	for after := time.Second; after < 2*meterInterval; after += time.Second {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			afterLostBeats(t, true, func(s *shards) {
				time.Sleep(after)
				var err error
				s.retry(func() error { // the sender's answer may be lost
					if err = s.unpark(s.wantParked(1)[0], true).err; api.HasCode(err, api.CodeConflict) {
						return nil
					}
					return err
				})
				if after == time.Second && err != nil {
					s.t.Errorf("before any later beat, the skip gave %v", err)
				}
				time.Sleep(6*meterInterval - after)
				s.forgotten(pb.ScanQuestion_FORGET) // after a skip, the later beats wait for this
				time.Sleep(meterInterval + meterInterval/2)
			})
		})
	}
}
