package quarantine

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// slowToStart opens a quarantine that knows of some deaths, and whose children take that long to start.
func slowToStart(t *testing.T, setUp time.Duration, deadly bool, deaths ...*pb.Death) *Quarantine {
	q := Open(Config{Env: env.System(slog.New(slog.DiscardHandler)), Program: program, Launch: func() (sandbox.Process, error) {
		near, far := net.Pipe()
		time.AfterFunc(setUp, func() {
			sandbox.Serve(far, handling(func(app.Input) error {
				if deadly {
					far.Close()
				}
				return nil
			}), nil)
		})
		return piped{near}, nil
	}})
	t.Cleanup(func() {
		q.Close()
		time.Sleep(time.Minute)
	})
	q.learn(deaths...)
	return q
}

// Each message of a burst calls os.Exit. The node's sandbox ends with it, and the next process begins with another message.
func TestBugSlowStartLetsAHandlerKillForEver(t *testing.T) {
	for setUp, most := range map[time.Duration]int{3 * time.Second: 3, 19 * time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			var deaths []*pb.Death
			for number := uint64(1); number <= 20 && inNode(t, slowToStart(t, setUp, true, deaths...), call(number)); number++ {
				deaths = append(deaths, diedAt(call(number)))
				time.Sleep(setUp)
			}
			if len(deaths) > most {
				t.Errorf("with a set-up of %v, %d deaths", setUp, len(deaths))
			}
		})
	}
}

func TestKillingThreeNodesStallsNoHandlerForASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := slowToStart(t, 19*time.Second, false, diedAt(call(1)), diedAt(call(2)), diedAt(call(3))), time.Now()
		if !inNode(t, q, call(4)) || !inNode(t, q, call(5)) || time.Since(began) > 8*time.Second {
			t.Errorf("two calls were refused, or took %v", time.Since(began))
		}
	})
}
