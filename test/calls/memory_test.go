package calls_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

const memoBytes = 900_000

type wordy struct{}

func (wordy) Apply(t *actor.Turn[till]) error {
	actor.Call(t, payments, debit{Memo: strings.Repeat("x", memoBytes)}, ended{})
	return nil
}

func TestLargeCallsWaitForMemory(t *testing.T) {
	tills := actor.Define("till", actor.On[wordy]("wordy"), actor.OnAnswer[ended]("ended"))
	memcluster.Run(t, []actor.Definition{tills}, func(t *testing.T, c *memcluster.Cluster) {
		const calls, memory = 30, 256 << 20
		var begun atomic.Int64
		services, err := actor.Services(payments.Provide(func(context.Context, string, debit) (int, error) {
			begun.Add(1)
			time.Sleep(50 * time.Second)
			return 0, nil
		}, actor.Limits{Concurrency: calls, Timeout: time.Minute}))
		c.Must(err)
		config := &c.Add().Config
		config.Services, config.Memory = services, memory
		c.Found(1, `"shards": 1, "replicas": 1`)
		s := &shop{Cluster: c, t: t}
		for i := range calls {
			s.want(http.StatusOK, fmt.Sprintf("/v1/actors/till/%d/wordy", i), "id", wordy{})
		}
		if n := begun.Load(); 2*memoBytes*n > memory/8 {
			t.Errorf("%d large calls are under way at once", n)
		}
		if time.Sleep(calls * time.Minute); begun.Load() != calls {
			t.Errorf("%d attempts at %d calls", begun.Load(), calls)
		}
	})
}
