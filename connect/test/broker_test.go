package test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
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

// A connector that is paused meanwhile keeps its session, as when its group's coordinator is another broker. It must notice by itself.
func TestTopicHidesNoTurnThoughTheConnectorMissesItsBrokersDeath(t *testing.T) {
	t.Parallel()
	kafka := ownBroker(t)
	w := worldOf(t, kafka, cluster.Config{Nodes: 1, Shards: 2})
	const wide, boxes = 64, 200
	must.Get(kafka.admin.CreateTopic(t.Context(), wide, 1, nil, w.topic("wide")))
	w.configure(servers + "sinks:\n" + strings.Replace(toTopic, ".out", ".wide", 1))
	c, out, sender, sent := w.run(), w.follow("wide"), w.client(), 0
	defer sender.Close()
	payAll := func() {
		c.says("ready\n")
		for box := range boxes {
			must.Do(t, sender.Go(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(box), Name: "payment", Body: []byte(`{"cents":1}`)}, func(client.Ack, error) {}))
		}
		sent += boxes
	}
	sizes := map[int]int64{}
	newMarker := func() (found bool) {
		const markerBytes = 78
		for p := 0; p < wide; p += 8 {
			size := must.Get(os.Stat(fmt.Sprintf("%s/kafka/%s-%d/00000000000000000000.log", kafka.dir, w.topic("wide"), p))).Size()
			found, sizes[p] = found || size-sizes[p] == markerBytes, size
		}
		return found
	}
	for range *brokerKills {
		payAll()
		eventually(t, sent, func() any { return len(out()) })
		newMarker()
		payAll()
		for began := time.Now(); !newMarker() && time.Since(began) < 3*time.Second; {
		}
		_ = kafka.end(syscall.SIGKILL)
		must.Do(t, c.Process.Signal(syscall.SIGSTOP))
		kafka.start()
		must.Do(t, poll(func() error {
			ends, err := kafka.admin.ListEndOffsets(t.Context(), w.topic("wide"))
			return cmp.Or(err, ends.Error())
		}))
		time.Sleep(time.Second)
		must.Do(t, c.Process.Signal(syscall.SIGCONT))
		eventually(t, sent, func() any { return len(out()) })
	}
	t.Logf("%d transactions hung", w.hungTransactions())
	c.stop()
	w.command(0, "is empty", "refill", w.name+"-topic") // whose read must take a new leader for the true one
}

func TestOwnTopicsHaveAsManyReplicasAsThoseThatTheyAreAbout(t *testing.T) {
	t.Parallel()
	kafka := ownBroker(t)
	kafka.addBroker(t)
	w := worldOf(t, kafka, cluster.Config{Nodes: 1, Shards: 2})
	cursors, bookmarks := "keelhaul-connect."+w.name+"-topic.cursors", w.group()+".bookmarks"
	for topic, replicas := range map[string]int16{w.topic("in2"): 2, w.topic("out2"): 2, cursors: 1} { // as 79a1140c made the last
		must.Get(kafka.admin.CreateTopic(t.Context(), 1, replicas, nil, topic))
	}
	w.configure(strings.NewReplacer(".in", ".in2", ".out", ".out2").Replace(servers + paymentsIn + "sinks:\n" + toTopic))
	w.run().says("ready\n")
	for _, topic := range []string{cursors, bookmarks} {
		eventually(t, 2, func() any { return len(must.Get(kafka.admin.ListTopics(t.Context(), topic))[topic].Partitions[0].ISR) })
	}
}
