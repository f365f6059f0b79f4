package test

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/must"
)

var brokerKills = flag.Int("kills", 2, "how often the broker is killed as it commits a page")

// Only a kill between a commit and its markers leaves a transaction hanging, so this aims at that moment, and says how often it has hit.
func TestTopicHasEachTurnOnceThoughItsBrokerDiesAsItCommits(t *testing.T) {
	t.Parallel()
	kafka := ownBroker(t)
	w := worldOf(t, kafka, cluster.Config{Nodes: 1, Shards: 2})
	w.configure(servers + "sinks:\n" + toTopic)
	w.pay("a", 1)
	w.run()
	out := w.follow("out")
	eventually(t, 1, func() any { return len(out()) })

	sender, sent := w.client(), 1
	defer sender.Close()
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			must.Get(sender.Send(t.Context(), client.Message{Type: "shipment", Key: "a", Name: "payment", Body: []byte(`{"cents":1}`)}))
			sent++
		}
	})
	size := func(partition string) int64 {
		return must.Get(os.Stat(kafka.dir + "/kafka/" + partition + "-0/00000000000000000000.log")).Size()
	}
	for range *brokerKills {
		had := len(out())
		eventually(t, true, func() any { return len(out()) > had })
		time.Sleep(time.Second)
		// Within a page, the coordinator's last write before the markers follows the cursor's.
		for _, partition := range []string{"__transaction_state", "keelhaul-connect." + w.name + "-topic.cursors", "__transaction_state"} {
			for was, began := size(partition), time.Now(); size(partition) == was && time.Since(began) < time.Second; {
			}
		}
		_ = kafka.end(syscall.SIGKILL)
		kafka.start()
	}
	stop()
	sending.Wait()
	eventually(t, sent, func() any { return len(out()) })
	for i, r := range out()[1:] {
		var turn api.FeedTurn
		if must.Do(t, json.Unmarshal(r.Value, &turn)); int(turn.Position) != i+2 {
			t.Fatalf("turn %d is where %d should be", turn.Position, i+2)
		}
	}
	t.Logf("%d transactions hung", w.hungTransactions())
}
