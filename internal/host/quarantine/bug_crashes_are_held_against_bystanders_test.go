package quarantine

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
)

// afterStrayCrash returns the next process of a node that has done something, and has then crashed outside any call.
func afterStrayCrash(t *testing.T, before func(*Quarantine)) *Quarantine {
	c := Config{File: filepath.Join(t.TempDir(), "quarantine")}
	start := func(report string) *Quarantine {
		c.Env = env.System(slog.New(slog.DiscardHandler))
		c.Env.KeepCrash = func(string) (string, error) { return report, nil }
		return Open(c)
	}
	before(start(""))
	q := start("panic: a bug\n\ngoroutine 9 [running]:\nmain.notify()\n\n")
	t.Cleanup(q.Close)
	return q
}

func TestBugTwoReadsAreBlamedForACrash(t *testing.T) {
	read := call(1).view()
	q := afterStrayCrash(t, func(q *Quarantine) {
		q.Note(read)
		q.Note(read)
		q.Note(call(2)).End()
	})
	if held := q.suspects.holds(read.id(), time.Now()); held != nil {
		t.Errorf("a sound read is held: %v", held)
	}
}

// Its Migrate may have started the goroutine.
func TestBugReadThatLeavesACrashBehindKillsAgain(t *testing.T) {
	read := call(1).view()
	if q := afterStrayCrash(t, func(q *Quarantine) { q.Note(read).End() }); !q.look(read, read.id()).linger {
		t.Error("a read that had just returned is not watched")
	}
}

func TestBugOneCrashSlowsSoundReadsForGood(t *testing.T) {
	read := call(1).view()
	q := afterStrayCrash(t, func(q *Quarantine) { q.Note(read).End() })
	q.env.Now = func() time.Time { return time.Now().Add(recently) }
	if f := q.look(read, read.id()); f.verdict != suspected || f.linger {
		t.Errorf("an hour later it should be rehearsed with no wait: %+v", f)
	}
}

func TestBugCrashesKeepSoundHandlersInTheSandbox(t *testing.T) {
	const culprit, bystander = 1, 2
	now := time.Now()
	after6 := func(codes, calls []uint64, proofs ...*pb.Death) *suspects {
		s := newSuspects()
		for i := range uint64(6) {
			proofs = append(proofs, &pb.Death{Id: 100 + i, TimeMs: now.Add(-2 * recently).UnixMilli(), Crashed: true, Codes: codes, Calls: calls})
		}
		s.learn(proofs, now)
		clear(s.onTrial)
		return s
	}
	want := func(when string, s *suspects, ofCulprit, ofBystander verdict) {
		t.Helper()
		if a, b := s.judge(callID{culprit, 7}, now), s.judge(callID{bystander, 8}, now); a != ofCulprit || b != ofBystander {
			t.Errorf("%s, the verdicts are %d and %d, and not %d and %d", when, a, b, ofCulprit, ofBystander)
		}
	}
	want("with Go's report", after6([]uint64{culprit, culprit, culprit, bystander}, []uint64{11, 11, 11, 12}), suspected, trusted)
	proof := &pb.Death{Id: culprit, TimeMs: now.Add(-2 * recently).UnixMilli(), Proven: true, Codes: []uint64{culprit}, Calls: []uint64{11}}
	want("with a proof", after6([]uint64{culprit, bystander}, []uint64{11, 12}, proof), suspected, trusted)
	s := after6([]uint64{culprit, bystander}, []uint64{11, 12})
	want("with neither", s, suspected, suspected)
	s.begin(now, false)
	want("after a deploy", s, trusted, trusted)
}
