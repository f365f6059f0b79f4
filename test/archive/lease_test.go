package archive_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func ipOf(n *memcluster.Node) string {
	ip, _, _ := strings.Cut(n.Config.Listen, ":")
	return ip
}

// deleteFiles deletes those of the bucket whose names begin with any of the prefixes.
func (s *story) deleteFiles(prefixes ...string) {
	for name := range s.bucket.Files() {
		for _, prefix := range prefixes {
			if strings.HasPrefix(name, prefix) {
				s.Must(s.bucket.Delete(s.t.Context(), name))
			}
		}
	}
}

// wantNoHost watches the primary's nodes for a time. A fence is the first thing that a host does.
func (s *story) wantNoHost(d time.Duration) {
	s.t.Helper()
	before := s.fences()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if status, answer := s.ask(http.MethodPost, "/v1/actors/shipment/0/customs_fee", "closed",
			`{"account": "a", "cents": 1}`); status == http.StatusOK {
			s.t.Fatalf("the old primary acknowledges: %s", answer)
		}
	}
	if after := s.fences(); after != before {
		s.t.Fatalf("the old primary has committed %v fences", after-before)
	}
}

func (s *story) fences() (sum float64) {
	for _, n := range s.primaries() {
		if n != s.down {
			sum += gauge(n, "keelhaul_host_fences_total")
		}
	}
	return sum
}

// Whatever has become of the place, only its own newest record lets a primary host.
func TestAnOldPrimaryThatCannotFindTheSealHostsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		stale   bool // one node has been down since before the standby
		deleted []string
	}{
		"no bucket, and a stale node":  {stale: true},
		"no records":                   {deleted: []string{"records/", "segments/", "bases/"}},
		"no records, and a stale node": {stale: true, deleted: []string{"records/"}},
		"no place":                     {deleted: []string{""}},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				if s.cut(); c.stale {
					s.Nodes[2].Kill()
				}
				w := s.foundStandby(1, 0, nil)
				time.Sleep(10 * time.Second)
				s.Nodes[0].Kill()
				s.Nodes[1].Kill()
				if !c.stale {
					s.Nodes[2].Kill()
				}
				w.promote(isDown)
				s.deleteFiles(c.deleted...)
				s.bucket.Set(membucket.Weather{Silent: c.deleted == nil})
				for _, i := range []int{2, 1, 0} {
					s.Nodes[i].Start()
				}
				time.Sleep(time.Second)
				s.wantNoHost(20 * time.Second)
				s.wantFinding("archive_lease", "--no-standby")
				if c.deleted != nil {
					s.refusesStart(http.StatusConflict, "whether a standby has been promoted", `{"place": "/archive"}`)
					s.wantNoHost(10 * time.Second)
				}
				if fences := s.fences(); fences != 0 {
					s.t.Errorf("it has committed %v fences", fences)
				}
			})
		})
	}
}

// To its nodes, a region that was frozen is one in which each has been out of the majority.
func TestAPrimaryThatWakesHostsNothingBeforeItHasWritten(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		freeze := func() {
			s.bucket.Set(membucket.Weather{Silent: true})
			for _, n := range s.primaries() {
				s.Net.Freeze(ipOf(n))
			}
			time.Sleep(10 * time.Second)
		}
		thaw := func() {
			for _, n := range s.primaries() {
				s.Net.Thaw(ipOf(n))
			}
		}
		freeze()
		thaw()
		s.bucket.Set(membucket.Weather{})
		time.Sleep(15 * time.Second)
		s.charge(time.Second)

		freeze()
		w.promote(isDown)
		thaw()
		s.wantNoHost(30 * time.Second)
	})
}

func TestAPrimaryWithoutItsBucketStopsWithItsLease(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.standby(1, 0, nil)
		s.wantFinding("archive_lease", "")
		s.bucket.Set(membucket.Weather{SilentToWrites: true})
		lost := time.Now()
		time.Sleep(20 * time.Second)
		s.wantFinding("archive_lease", "stops in 2m")
		s.wantFinding("archive_lease", "--no-standby")
		if used := gauge(s.Nodes[0], "keelhaul_archive_lease_overdue_seconds"); used < 20 || used > 27 {
			s.t.Errorf("%v s of the lease are said to be used", used)
		}
		time.Sleep(time.Until(lost.Add(archive.Lease - 10*time.Second)))
		s.charge(time.Second)

		// A node that restarts gets only what is left of its peers' lease.
		s.Nodes[0].Kill()
		s.Nodes[0].Start()
		time.Sleep(time.Until(lost.Add(archive.Lease)))
		s.wantNoHost(10 * time.Second)
		s.wantFinding("archive_lease", "hosts nothing")

		s.bucket.Set(membucket.Weather{})
		time.Sleep(25 * time.Second)
		s.charge(time.Second)
		s.wantFinding("archive_lease", "")
		s.wantWhole()
	})
}

func TestTheLeaseNeedsNoRecorder(t *testing.T) {
	for name, sighted := range map[string]string{"rare cuts": "n1 n2 n3", "by n1": "n1", "by n2": "n2", "by n3": "n3"} {
		t.Run(name, func(t *testing.T) {
			var s *story
			var others membucket.Bucket
			tell(t, func(n *memcluster.Node) {
				n.Config.OpenStore = func(string) (objects.Store, error) {
					if strings.Contains(sighted, n.Config.Name) {
						return s.bucket.Remote(nil), nil
					}
					return others.Remote(nil), nil
				}
			}, func(told *story) {
				s = told
				others.Show(s.bucket)
				s.start()
				s.standby(1, 0, nil)
				if name == "rare cuts" {
					s.start(`"cut_every_ms": 600000`)
				}
				others.Set(membucket.Weather{Silent: true})
				before := s.fences()
				for range 8 {
					time.Sleep(archive.Lease / 5)
					s.charge(time.Second)
					if name == "rare cuts" {
						s.wantFinding("archive_lease", "")
					}
				}
				if after := s.fences(); after != before {
					s.t.Errorf("there were %v more fences", after-before)
				}
			})
		})
	}
}

func TestAStandbyThatIsGoneAsksNoLaterArchive(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.standby(1, 0, nil).Nodes[0].Kill()
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
		s.start()
		s.cut()
		time.Sleep(10 * time.Second)
		s.bucket.Set(membucket.Weather{Silent: true})
		time.Sleep(archive.LeaseOutlasted)
		s.charge(time.Second)
	})
}
