package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/membucket"
)

// erase makes and erases some actors.
func (s *story) erase(actors int) {
	s.t.Helper()
	for range actors {
		actor := fmt.Sprint("shipment/erased-", s.sent)
		s.send(actor, "carrier_event", `{"code": "scan"}`)
		s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/"+actor, "erase", "")
	}
}

func (s *story) erasedAfter(cut *archive.Record) (int, error) {
	erased := map[string]bool{}
	err := replay.Lost(s.t.Context(), s.archive, cut, 2, func(e api.LostEffect) error {
		erased[e.Actor] = true
		return nil
	})
	return len(erased), err
}

// The bucket is away, so that every new replica is copied after the archive's last entry.
func TestAMoveLeavesNoGapInTheLog(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		cut := s.cut()
		s.bucket.Set(membucket.Weather{Silent: true})
		s.erase(30)
		added := s.Add()
		added.Config.OpenStore = s.Nodes[0].Config.OpenStore
		added.Start()
		time.Sleep(10 * time.Second)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/nodes", "", `{"name": "n3", "action": "drain"}`)
		time.Sleep(2 * time.Minute)
		if gauge(added, "keelhaul_host_shards") == 0 {
			s.t.Fatal("the new node leads nothing, so the story shows nothing")
		}
		s.bucket.Set(membucket.Weather{})
		if after := s.cut(); sameGenerations(cut, after) != 3 {
			s.t.Errorf("%+v became %+v", cut.Generations, after.Generations)
		}
		if erased, err := s.erasedAfter(cut); erased != 30 || err != nil {
			s.t.Errorf("%d erasures are listed, %v", erased, err)
		}
		s.wantWhole()
	})
}

func TestAListWithAGapSaysWhere(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		cut := s.cut()
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", "{}")
		s.erase(30)
		erasedAt := time.Now()
		s.charge(2 * time.Minute)
		s.start()
		later := s.cut()
		s.erase(5)
		s.cut()

		erased, err := s.erasedAfter(cut)
		gaps, _ := errors.AsType[replay.Gaps](err)
		if erased != 5 || len(gaps) != 3 || gaps[0].From.After(erasedAt) || gaps[0].Until.Before(erasedAt) {
			s.t.Errorf("%d erasures are listed, %v", erased, err)
		}
		if erased, err := s.erasedAfter(later); erased != 5 || err != nil {
			s.t.Errorf("after the gap %d erasures are listed, %v", erased, err)
		}
	})
}
