package memcluster_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The account loses only the skips of two repeats. An operator who made up for those would charge the fees twice.
func TestBugListOfLossesHidesSkips(t *testing.T) {
	withFeeLoss(t, "shipment", func(f *feeLoss) {
		f.fee("first")
		f.fee("second")
		f.recover()
		time.Sleep(30 * time.Second)
		_, body := f.through.Get("/v1/actors/account/" + f.account + "/placement")
		f.Must(json.Unmarshal([]byte(body), &f.shard))
		gone := f.lost
		f.lost = nil
		for _, n := range f.Nodes {
			switch i := slices.Index(f.shard.Replicas, n.Config.Name); {
			case slices.Contains(gone, n):
			case i < 0:
				f.through = n
			case i == 2:
				f.laggard = n
			default:
				f.lost = append(f.lost, n)
			}
		}
		f.laggard.PowerOff()
		f.fee("second")
		f.fee("first")
		for range 2 { // before the laggard's replica is rebuilt elsewhere
			time.Sleep(5 * time.Second)
			var parked api.StuckList
			if _, body = f.through.Get("/v1/parked"); json.Unmarshal([]byte(body), &parked) != nil || len(parked.Messages) != 1 {
				t.Fatalf("the story failed: %s is parked", body)
			}
			lastCopyAsk(f.Cluster, f.through, "POST", "/v1/parked/skip", "", fmt.Sprintf(`{"actor": %q, "id": %q}`, parked.Messages[0].Actor, parked.Messages[0].ID))
		}
		f.recover()
		list := slices.DeleteFunc(f.releaseMail(), func(m api.Forgotten) bool { return m.Kind != api.Lost })
		if len(list) != 1 || list[0].Count != 2 || list[0].Judged != 2 {
			t.Errorf("the losses are %+v", list)
		}
	})
}
