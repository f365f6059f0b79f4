package archive_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

const cutAge = "keelhaul_archive_cut_age_seconds"

// The limit on logs for lagging replicas is tiny here, and every node restarts while the bucket is away.
func TestLogsAreKeptThroughTheBucketsOutage(t *testing.T) {
	tell(t, func(n *memcluster.Node) { n.Config.LogBytes = 4 << 10 }, func(s *story) {
		s.start()
		s.charge(3 * time.Second)
		before := s.cut()
		time.Sleep(time.Second)
		s.wantFinding("archive", "/archive")
		if age := gauge(s.Nodes[1], cutAge); age <= 0 || age > 2.1 {
			s.t.Errorf("the newest cut is said to be %v s old", age)
		}

		s.bucket.Set(membucket.Weather{Silent: true})
		s.charge(40 * time.Second)
		s.wantFinding("archive_behind", "")
		for _, n := range s.Nodes {
			n.Kill()
			n.Start()
			time.Sleep(10 * time.Second)
		}
		s.charge(20 * time.Second)
		s.wantFinding("archive_behind", membucket.ErrAway.Error())
		for _, n := range s.Nodes {
			if age := gauge(n, cutAge); age < 90 {
				s.t.Errorf("%s says that the newest cut is %v s old", n.Config.Name, age)
			}
		}

		s.bucket.Set(membucket.Weather{})
		if after := s.wantWhole(); sameGenerations(before, after) != len(before.Generations) {
			s.t.Errorf("some logs were not kept: %+v became %+v", before.Generations, after.Generations)
		}
		s.wantFinding("archive_behind", "")
	})
}

// Each turn replaces the state, and history is short, so only the logs would grow: to several times the disks' size.
func TestAnAbsentBucketNeverFillsTheDisks(t *testing.T) {
	const diskBytes = 200 << 20
	var disks []*smalldisk.Disk
	small := func(n *memcluster.Node) {
		d := smalldisk.New(memcluster.Data, diskBytes)
		disks, n.Tune = append(disks, d), func(e *env.Env) { e.FS = d.Wrap(e.FS) }
	}
	tellWith(t, small, `"retention_ms": 7000`, func(s *story) {
		s.start()
		before := s.cut()
		s.bucket.Set(membucket.Weather{Silent: true})
		for sent := 0; sent < 3*diskBytes/2; time.Sleep(200 * time.Millisecond) {
			var note strings.Builder
			for note.Len() < 200<<10 {
				note.WriteString(rand.Text())
			}
			s.send(fmt.Sprint("shipment/", s.sent%20), "carrier_event",
				fmt.Sprintf(`{"code": "scan", "note": %q}`, &note))
			sent += note.Len()
		}
		for _, d := range disks {
			if d.Peak() > diskBytes*3/4 {
				s.t.Errorf("a disk had %d MiB", d.Peak()>>20)
			}
		}
		s.bucket.Set(membucket.Weather{})
		time.Sleep(30 * time.Second) // for history to expire
		if after := s.wantWhole(); sameGenerations(before, after) == len(before.Generations) {
			s.t.Error("all logs were kept, so the story shows nothing")
		}
		s.rows(before)
	})
}

// Two disks are lost, and the third lacks the last turns, which the archive has.
func TestAForcedRecoveryBeginsNewGenerations(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(2 * time.Second)
		s.Nodes[0].PowerOff()
		s.Nodes[0], s.Nodes[1] = s.Nodes[1], s.Nodes[0]
		time.Sleep(5 * time.Second)
		s.charge(2 * time.Second)
		before := s.cut()
		had := s.rows(before)
		s.Nodes[0], s.Nodes[1] = s.Nodes[1], s.Nodes[0]
		s.Nodes[1].PowerOff()
		s.Nodes[2].PowerOff()
		s.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		s.ask(http.MethodPost, "/v1/cluster/vouch", "", "{}")
		time.Sleep(5 * time.Second)
		s.recover(api.Recover{DropArchivedTurns: true})

		s.charge(2 * time.Second)
		if after := s.wantWhole(); sameGenerations(before, after) > 0 || after.History == before.History {
			s.t.Errorf("%+v went on as %+v", before, after)
		}
		// What the recovery has lost can still be had.
		again, err := s.archive.CutAt(s.t.Context(), before.Cut.Until.Add(time.Second))
		s.Must(err)
		s.Must(s.rows(again).Equal(had))
	})
}

// The logs then have other entries in the places of those that the archive has, and nothing but their sums shows it.
func TestALogThatHasGoneBackIsNotJoinedToTheArchives(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(2 * time.Second)
		// Without this word, they would not serve before they have read the archive.
		s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"disks_never_restored": true}`)
		s.cut()
		var copies []func()
		for _, n := range s.Nodes {
			disk := n.CopyDisk()
			copies = append(copies, func() { n.FS = disk })
		}
		s.charge(2 * time.Second)
		before := s.cut()
		s.bucket.Set(membucket.Weather{Silent: true})
		for i, n := range s.Nodes {
			n.PowerOff()
			copies[i]()
		}
		for _, n := range s.Nodes {
			n.Start()
		}
		time.Sleep(20 * time.Second)
		s.ask(http.MethodPost, "/v1/cluster/vouch-all", "", `{"confirm": true}`)
		time.Sleep(10 * time.Second)
		s.charge(20 * time.Second)
		s.bucket.Set(membucket.Weather{})
		time.Sleep(25 * time.Second)
		s.wantClosed("its archive has turns")
		s.wantSameLogs(before)
		s.recover(api.Recover{OldFolders: true, DropArchivedTurns: true})
		if after := s.wantWhole(); sameGenerations(before, after) > 0 {
			s.t.Errorf("%+v went on as %+v", before.Generations, after.Generations)
		}
	})
}

func TestAFailoverCostsAFewSecondsOfCuts(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		first := s.cut()
		s.bucket.Set(membucket.Weather{Rand: env.Seeded(1, 1), Delay: 100 * time.Millisecond})
		for _, n := range s.Nodes { // one of which is the recorder
			cut := s.cut().Cut
			time.Sleep(time.Until(cut.Until.Add(time.Second + 20*time.Millisecond))) // it is in the middle of an upload
			n.PowerOff()
			time.Sleep(10 * time.Second)
			n.Start()
			time.Sleep(20 * time.Second)
		}
		last, previous := s.cut(), first.Cut
		for n := first.Number + 1; n <= last.Number; n++ {
			r, err := s.archive.Record(s.t.Context(), n)
			if s.Must(err); r.Time.Sub(previous.From) > 5*time.Second {
				s.t.Errorf("at %s the newest cut was %v old", archive.Stamp(r.Time), r.Time.Sub(previous.From))
			}
			previous = r.Cut
		}
		if sameGenerations(first, last) != len(first.Generations) {
			s.t.Errorf("%+v became %+v", first.Generations, last.Generations)
		}
	})
}
