package archive_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

const recoverPath = "/v1/cluster/recover"

func (s *story) plan(asked api.Recover) (plan api.Recovery) {
	s.t.Helper()
	answer := s.want(http.StatusOK, "", http.MethodPost, recoverPath, "", string(must.Get(json.Marshal(asked))))
	s.Must(json.Unmarshal([]byte(answer), &plan))
	return plan
}

// recover carries a plan out.
func (s *story) recover(asked api.Recover) {
	s.t.Helper()
	asked.Confirm = s.plan(asked).Confirm
	if !s.plan(asked).Done {
		s.t.Fatal("there was nothing to recover")
	}
	time.Sleep(10 * time.Second)
}

// leaveOneDisk has the first node go on alone, and ready for a recovery.
func (s *story) leaveOneDisk() {
	for _, n := range s.primaries() {
		n.PowerOff()
	}
	s.Nodes[0].Start()
	time.Sleep(10 * time.Second)
	s.ask(http.MethodPost, "/v1/cluster/vouch", "", "{}")
	time.Sleep(5 * time.Second)
}

func (s *story) copyDisks() (copies []vfs.FS) {
	for _, n := range s.primaries() {
		copies = append(copies, n.CopyDisk())
	}
	return copies
}

func (s *story) putBack(copies []vfs.FS) {
	for i, n := range s.primaries() {
		n.PowerOff()
		n.FS = copies[i]
	}
	s.startPrimary()
}

func (s *story) wantSameLogs(before *archive.Record) {
	s.t.Helper()
	after := must.Get(s.archive.Newest(s.t.Context()))
	if after.Cut != before.Cut || sameGenerations(before, after) != len(before.Generations) {
		s.t.Errorf("%+v has been followed by %+v", before, after)
	}
}

func TestOldDisksStopAtTheirArchive(t *testing.T) {
	for _, how := range []string{"behind", "forked", "with a standby", "from before a recovery"} {
		t.Run(how, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				if how == "with a standby" {
					s.standby(1, 0, nil)
				}
				if how == "forked" { // without this word they would wait for the archive
					s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"disks_never_restored": true}`)
				}
				s.charge(3 * time.Second)
				time.Sleep(5 * time.Second)
				copies, kept := s.copyDisks(), s.sent
				if how == "from before a recovery" {
					s.recover(api.Recover{OldFolders: true, DropArchivedTurns: true})
				}
				s.charge(2 * time.Second)
				s.cut()
				s.killPrimary()
				last := must.Get(s.archive.Newest(s.t.Context()))
				s.sent, s.ids = kept, "again-"
				s.bucket.Set(membucket.Weather{Silent: how == "forked"})
				if s.putBack(copies); how == "forked" { // its logs grow longer than the archive's
					s.charge(20 * time.Second)
					s.bucket.Set(membucket.Weather{})
					time.Sleep(25 * time.Second)
				}
				s.wantClosed("its archive has turns")
				s.wantFinding("archive_ahead", "--drop-archived-turns")
				s.refusesStart(http.StatusConflict, "--revive", `{"place": "/archive"}`)
				s.want(http.StatusConflict, "--revive", http.MethodPost, "/v1/archive/stop", "", noStandby)
				s.wantSameLogs(last)

				// It needs no archive to remember that.
				s.bucket.Set(membucket.Weather{Silent: true})
				s.killPrimary()
				s.startPrimary()
				s.wantNoHost(5 * time.Second)
				s.bucket.Set(membucket.Weather{})

				asked := api.Recover{OldFolders: true}
				asked.Confirm = s.plan(asked).Confirm
				s.want(http.StatusConflict, "--drop-archived-turns", http.MethodPost, recoverPath, "",
					string(must.Get(json.Marshal(asked))))
				s.recover(api.Recover{OldFolders: true, DropArchivedTurns: true})
				s.charge(3 * time.Second)
				s.wantWhole()
				s.wantFees(s.sent)
			})
		})
	}
}

func TestRebootedDisksWaitForTheirArchive(t *testing.T) {
	for _, how := range []string{"old", "old, and started twice", "current", "current, and the archive is stopped"} {
		t.Run(how, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.charge(3 * time.Second)
				time.Sleep(5 * time.Second)
				old := strings.HasPrefix(how, "old")
				copies := s.copyDisks()
				s.charge(time.Second)
				s.cut()
				if s.killPrimary(); !old {
					copies = s.copyDisks()
				}
				s.bucket.Set(membucket.Weather{Silent: true})
				s.putBack(copies)
				if how == "old, and started twice" {
					s.killPrimary()
					s.startPrimary()
				}
				s.wantNoHost(time.Minute)
				s.wantClosed("has read the archive")
				s.wantFinding("archive_unread", "archive stop")
				if how == "current, and the archive is stopped" {
					s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", "{}")
				} else if s.bucket.Set(membucket.Weather{}); old {
					s.wantNoHost(30 * time.Second)
					s.wantClosed("its archive has turns")
				} else {
					time.Sleep(20 * time.Second)
				}
				if fences := s.fences(); old && fences > 0 {
					s.t.Errorf("old disks have committed %v fences", fences)
				} else if !old {
					s.wantReady()
					s.wantFees(s.sent)
				}
			})
		})
	}
}

func TestMachinesRebootInTurnWithoutTheirArchive(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.cut()
		s.bucket.Set(membucket.Weather{Silent: true})
		for _, n := range s.primaries() {
			n.PowerOff()
			n.Start()
			time.Sleep(10 * time.Second)
			s.charge(time.Second)
		}
		s.killPrimary()
		s.startPrimary()
		s.charge(time.Second)
	})
}

// startCopy starts copies of the disks on a network of their own, which reaches a bucket.
func (s *story) startCopy(bucket *membucket.Bucket) *story {
	own := *s.Cluster
	own.Nodes = nil
	staging := &story{Cluster: &own, t: s.t, ids: "test-"}
	var join, originals, copies []string
	for _, original := range s.primaries() {
		n := s.Add()
		n.Config.Name, n.FS = original.Config.Name, original.CopyDisk()
		n.Config.OpenStore = func(string) (objects.Store, error) { return bucket.Remote(nil), nil }
		staging.Nodes, join = append(staging.Nodes, n), append(join, n.Config.Listen)
		originals, copies = append(originals, ipOf(original)), append(copies, ipOf(n))
	}
	s.Net.Cut(originals, copies)
	for _, n := range staging.Nodes {
		n.Config.Join = join
		n.Start()
	}
	return staging
}

func TestACopyForATestNeitherStopsNorOvertakesItsOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		cutEvery  time.Duration
		outage    bool // of the bucket, from before the copy until the copy runs
		recovered bool // as old folders, in that outage
		restarted bool // the original is stopped for the copy, and starts a moment after it
		again     bool // the copy is restarted before the next cut
	}{
		"as a rule":        {cutEvery: time.Second},
		"with rare cuts":   {cutEvery: 40 * time.Second},
		"amid an outage":   {cutEvery: time.Second, outage: true},
		"started twice":    {cutEvery: 40 * time.Second, again: true},
		"at a restart":     {cutEvery: time.Second, restarted: true},
		"after a recovery": {cutEvery: time.Second, outage: true, recovered: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start(fmt.Sprintf(`"cut_every_ms": %d`, c.cutEvery.Milliseconds()))
				time.Sleep(c.cutEvery)
				first := s.cut()
				s.bucket.Set(membucket.Weather{Silent: c.outage})
				if time.Sleep(2 * time.Second); c.restarted {
					s.killPrimary()
				}

				staging := s.startCopy(s.bucket)
				if c.again {
					time.Sleep(10 * time.Second)
					staging.killPrimary()
					staging.startPrimary()
				}
				if c.restarted {
					time.Sleep(time.Second)
					s.startPrimary()
				}
				s.charge(15 * time.Second)
				if c.recovered {
					staging.recover(api.Recover{OldFolders: true})
				}
				s.bucket.Set(membucket.Weather{})
				s.charge(50 * time.Second)
				staging.wantClosed("its archive has turns")
				if last := s.wantWhole(); sameGenerations(first, last) != 3 {
					s.t.Errorf("%+v has been followed by %+v", first, last)
				}
				staging.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", `{"revive": true}`)
				staging.wantReady()
				staging.charge(time.Second)
			})
		})
	}
}

func TestAClusterThatRanOnOutlivesACopyThatTookItsArchive(t *testing.T) {
	for _, name := range []string{"it ran on", "its nodes were restarted in turn", "it was frozen meanwhile"} {
		frozen := name == "it was frozen meanwhile"
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.cut()
				s.bucket.Set(membucket.Weather{Silent: true})
				time.Sleep(2 * time.Second)
				theirs := new(membucket.Bucket)
				theirs.Show(s.bucket)
				staging := s.startCopy(theirs)
				s.charge(15 * time.Second)
				staging.charge(10 * time.Second)
				staging.killPrimary()
				time.Sleep(time.Second)
				last := must.Get(s.archive.Newest(s.t.Context()))
				if name == "its nodes were restarted in turn" {
					for _, n := range s.primaries() {
						n.Kill()
						n.Start()
						time.Sleep(8 * time.Second)
					}
				} else if frozen {
					for _, n := range s.primaries() {
						s.Net.Freeze(ipOf(n))
					}
					time.Sleep(10 * time.Second)
					for _, n := range s.primaries() {
						s.Net.Thaw(ipOf(n))
					}
				}
				if s.bucket.Set(membucket.Weather{}); frozen {
					time.Sleep(30 * time.Second)
					s.wantClosed("its archive has turns")
					return
				}
				s.charge(40 * time.Second)
				s.want(http.StatusOK, "has taken over its archive", http.MethodGet, "/v1/cluster/vitals", "", "")
				s.wantSameLogs(last)
			})
		})
	}
}

// The first nodes to return have the directory's majority, and not that of the one shard.
func TestOldDisksStopThoughTheyWroteARecordWithoutTheirShard(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		s := &story{Cluster: c, t: t, bucket: new(membucket.Bucket)}
		s.archive = archive.In(s.bucket)
		for range 5 {
			c.Add().Config.OpenStore = func(string) (objects.Store, error) { return s.bucket.Remote(nil), nil }
		}
		c.Found(5, `"shards": 1`)
		s.start()
		s.cut()
		var routes api.Routes
		s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodGet, "/v1/cluster/routes", "", "")), &routes))
		replicas := routes.Shards[0].Replicas
		late := func(n *memcluster.Node) bool { return slices.Contains(replicas[:2], n.Config.Name) }
		var copies []vfs.FS
		for _, n := range s.Nodes {
			copies = append(copies, n.CopyDisk())
		}
		s.charge(3 * time.Second)
		s.cut()
		for i, n := range s.Nodes {
			n.PowerOff()
			n.FS = copies[i]
		}
		last := must.Get(s.archive.Newest(t.Context()))
		first := slices.DeleteFunc(slices.Clone(s.Nodes), late)
		s.Nodes = append(first, slices.DeleteFunc(s.Nodes, func(n *memcluster.Node) bool { return !late(n) })...)
		s.startPrimary()
		for _, n := range first {
			asked := *s
			asked.Cluster = &memcluster.Cluster{HTTP: s.HTTP, Nodes: []*memcluster.Node{n}}
			asked.ask(http.MethodPost, "/v1/cluster/vouch", "", "{}")
		}
		if time.Sleep(30 * time.Second); must.Get(s.archive.NewestNumber(t.Context())) == last.Number {
			t.Fatal("they have written no record")
		}
		s.Nodes[3].Start()
		s.Nodes[4].Start()
		time.Sleep(30 * time.Second)
		s.wantClosed("its archive has turns")
	})
}

func TestDisksThatMissedTheStandbyStopAtItsSeal(t *testing.T) {
	for name, recovered := range map[string]bool{"old copies": false, "one that is recovered": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.cut()
				copies := s.copyDisks()
				w := s.standby(1, 0, nil)
				s.killPrimary()
				w.promote(isDown)
				s.bucket.Set(membucket.Weather{Silent: recovered})
				if s.putBack(copies); recovered {
					s.leaveOneDisk()
					s.bucket.Set(membucket.Weather{})
					s.want(http.StatusOK, `"successor"`, http.MethodPost, recoverPath, "", "{}")
					s.recover(api.Recover{DropArchivedTurns: true})
				}
				s.wantClosed("promoted in place of this one")
			})
		})
	}
}

func TestAPrimaryThatCutsRarelyIsNotTakenForDown(t *testing.T) {
	for _, every := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		t.Run(every.String(), func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				w := s.standby(1, 0, nil)
				s.start(fmt.Sprintf(`"cut_every_ms": %d`, every.Milliseconds()))
				s.charge(15 * time.Second)
				status, answer := http.StatusServiceUnavailable, ""
				for end := time.Now().Add(3 * time.Minute); status == http.StatusServiceUnavailable && time.Now().Before(end); {
					status, answer = w.ask(http.MethodPost, promotePath, "", awaitPrimary)
				}
				if status != http.StatusConflict || !strings.Contains(answer, "still writes") {
					s.t.Fatalf("the promotion has got %d: %s", status, answer)
				}
				s.charge(time.Second)
			})
		})
	}
}

func TestARecoveryAsksTheArchive(t *testing.T) {
	for code, c := range map[string]struct{ behind, unread bool }{
		"":                  {},
		"_archive_has_more": {behind: true},
		"_archive_unread":   {behind: true, unread: true},
	} {
		t.Run(code, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				s.charge(2 * time.Second)
				if c.behind {
					s.Nodes[0].PowerOff()
					time.Sleep(5 * time.Second)
				}
				s.cut()
				s.bucket.Set(membucket.Weather{Silent: true})
				time.Sleep(2 * time.Second)
				s.leaveOneDisk()
				s.bucket.Set(membucket.Weather{Silent: c.unread})
				plan := s.plan(api.Recover{})
				if _, suffix, _ := strings.Cut(plan.Confirm, "_"); plan.Archive == nil || suffix != strings.TrimPrefix(code, "_") {
					s.t.Fatalf("the plan is %+v", plan)
				}
				confirm := fmt.Sprintf(`{"confirm": %q}`, plan.Confirm)
				if code == "_archive_has_more" {
					s.want(http.StatusConflict, "--drop-archived-turns", http.MethodPost, recoverPath, "", confirm)
					s.recover(api.Recover{DropArchivedTurns: true})
				} else {
					s.want(http.StatusOK, `"done":true`, http.MethodPost, recoverPath, "", confirm)
				}
				s.bucket.Set(membucket.Weather{})
				time.Sleep(10 * time.Second)
				s.charge(time.Second)
				s.wantWhole()
			})
		})
	}
}
