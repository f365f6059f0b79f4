package calls_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// The successor takes a lost turn again, and its call gets another key. As after a restore, that call is parked.
func TestPromotionThatReleasesItsCallsLeavesTheBooksOpen(t *testing.T) {
	inShop(t, func(s *shop) {
		east, west := new(membucket.Bucket), new(membucket.Bucket)
		west.Show(east)
		for _, n := range s.Nodes {
			n.Config.OpenStore = func(string) (objects.Store, error) { return east.Remote(nil), nil }
		}
		s.restartAll(time.Second)
		s.want(http.StatusOK, "/v1/archive/start", "", map[string]string{"place": "/archive"})
		time.Sleep(10 * time.Second)

		primaries := s.Nodes
		n := s.Add()
		n.Config.Services, n.Config.Join = primaries[0].Config.Services, []string{n.Config.Listen}
		n.Config.OpenStore = func(string) (objects.Store, error) { return west.Remote(nil), nil }
		n.Start()
		time.Sleep(2 * time.Second)
		own := *s.Cluster
		own.Nodes = []*memcluster.Node{n}
		standby := &shop{&own, s.bank, s.t}
		standby.want(http.StatusOK, "/v1/cluster/init", "",
			must.Get(backup.StandbyInit(s.t.Context(), archive.In(east), "/archive", 0, api.Init{Nodes: 1})))

		s.order("1", order{Cents: 900, ByStranger: true, After: time.Minute})
		time.Sleep(55 * time.Second)
		west.Show(east.Clone()) // the primary's last seconds never reach the standby
		time.Sleep(10 * time.Second)
		s.wantTaken(900)
		for _, n := range primaries {
			n.Kill()
		}
		standby.want(http.StatusOK, "/v1/standby/promote", "", api.Promote{PrimaryIsDown: true, ReleaseCalls: true})
		time.Sleep(time.Minute)
		standby.onlyDoubt(api.KeyMayDiffer)
		s.wantTaken(900)
	})
}
