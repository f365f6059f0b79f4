package journal_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/rig"
)

// secret is bytes that compression leaves as they are, the first time that it meets them in a block.
func secret(of string) []byte {
	sum := sha256.Sum256([]byte(of))
	return sum[:]
}

func erasing() *journal.Turn {
	return &journal.Turn{KeepID: true, Record: &pb.Record{Id: "erase", Body: secret("body")}, Output: app.Output{Ends: true, Erases: true, Reply: secret("reply")}}
}

var secrets = []string{"state", "body", "reply", "kept reply", "result", "timer", "item", "reason"}

const confidedTurns = 300 // and as many timers and refusals: more than one step of an erasure takes

// confide gives box a secret in every kind of row, over two eras, and acme some of its own.
func (w world) confide(s *journal.Session) {
	w.oldest(s, everything) // a reader has the host keep the feed's last turns in memory too
	a := w.activate(s, box)
	state := app.State{Version: 1, Data: secret("state")}
	var last <-chan error
	for i := range confidedTurns {
		if i == confidedTurns-10 {
			time.Sleep(s.Retention / 7)
		}
		turn := &journal.Turn{KeepID: i == 0, Record: &pb.Record{Id: fmt.Sprint(i), Body: secret("body")}, Output: app.Output{
			State: state, Reply: secret("reply"), Rows: []*app.Row{{Name: app.ItemRow("notes", fmt.Sprint(i)), Value: secret("item")}},
			Timers: []app.Timer{{Name: fmt.Sprint(i), DueMs: 1, Message: "late", Body: secret("timer")}},
		}}
		if i == 0 {
			turn.Output.Reply, turn.Output.Sends = secret("kept reply"), []app.Send{{To: acme, Message: "charge", Body: []byte("sent")}}
		}
		w.begin(a, turn)
		last = w.begin(a, &journal.Turn{Record: &pb.Record{
			Exchange: "x", Result: &pb.Result{Data: secret("result")}, Outcome: pb.Outcome_REFUSED, Reason: fmt.Sprintf("%x", secret("reason")),
		}})
	}
	w.Must(<-last)
	w.Must(<-w.begin(w.activate(s, acme), &journal.Turn{Record: &pb.Record{Id: "other", Body: secret("other")}}))
}

func secretsIn(data []byte) (found []string) {
	for _, name := range secrets {
		if bytes.Contains(data, secret(name)) || bytes.Contains(data, fmt.Appendf(nil, "%x", secret(name))[:24]) {
			found = append(found, name)
		}
	}
	return found
}

func (w world) secretsInRows(n *rig.Node) []string {
	it, err := n.Disk.DB.NewIter(disk.Span{Start: []byte{disk.KindJournal}})
	w.Must(err)
	var all []byte
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.Value()
		w.Must(err)
		all = append(all, value...)
	}
	w.Must(it.Close())
	return secretsIn(all)
}

// secretsInFiles searches every file in a folder, and says where it found what.
func (w world) secretsInFiles(n *rig.Node, dir string) (found []string) {
	names, err := n.FS.List(dir)
	w.Must(err)
	for _, name := range names {
		path := n.FS.PathJoin(dir, name)
		if info, err := n.FS.Stat(path); err == nil && info.IsDir() {
			found = append(found, w.secretsInFiles(n, path)...)
		} else if f, err := n.FS.Open(path); err == nil {
			data, err := io.ReadAll(f)
			w.Must(err)
			w.Must(f.Close())
			for _, s := range secretsIn(data) {
				found = append(found, s+" in "+path)
			}
		}
	}
	return found
}

// wantErased asks every question whose answer could show a secret.
func (w world) wantErased(s *journal.Session) {
	t, ctx := w.t, w.t.Context()
	t.Helper()
	past, err := s.History(ctx, box, 1, 2*confidedTurns)
	w.Must(err)
	fed, _ := w.follow(s, w.oldest(s, everything))
	if len(past) != 2*confidedTurns || len(fed) == 0 {
		t.Fatalf("history has %d turns, and the feed %d", len(past), len(fed))
	}
	for _, f := range fed {
		if f.Position <= 2*confidedTurns { // as for the history
			past = append(past, f.Past)
		}
	}
	for _, p := range past {
		if p.Body != nil || p.Reason != "" || p.Result.GetData() != nil || !p.Erased {
			t.Fatalf("turn %d is shown as %v", p.Position, p.Record)
		}
	}
	a := w.activate(s, box)
	for i := range confidedTurns {
		if r, err := a.Receipt(fmt.Sprint(i)); r == nil || r.Reply != nil || int(r.Position) != 2*i+1 {
			t.Fatalf("id %d has the receipt %v, %v", i, r, err)
		}
	}
	rows := 0
	w.Must(a.Scan("", app.AfterKeys, func(app.Row) bool { rows++; return true }))
	w.Must(s.FirstDue(func(ident.Slice, int64) { rows++ }))
	timers, err := a.TimerNames()
	w.Must(err)
	refused, _, err := s.Scan(journal.RefusedList, nil, 10)
	w.Must(err)
	if rows += len(timers) + len(refused); rows > 0 || a.State().Data != nil || a.Position() < 2*confidedTurns {
		t.Fatalf("%d items, timers and refusals are left, and the state %q at %d", rows, a.State().Data, a.Position())
	}

	if mail, _, err := s.Outbox(charges, 0, 10, limits.MailFull); len(mail) != 1 || string(mail[0].Body) != "sent" {
		t.Errorf("the mail that was on its way is %v, %v", mail, err)
	}
	if other, err := s.History(ctx, acme, 1, 1); len(other) != 1 || !bytes.Equal(other[0].Body, secret("other")) {
		t.Errorf("another actor's history is %v, %v", other, err)
	}
}

func TestErasureIsInEveryAnswerAtOnceAndSparesLaterTurns(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, _ := w.feedingHost(n, sevenEras)
		w.confide(s)
		a := w.activate(s, box)
		_, err := a.Receipt("1")
		w.Must(err)
		w.Must(<-w.begin(a, erasing()))
		if r, err := a.Receipt("1"); r == nil || r.Reply != nil {
			t.Errorf("the activation that erased it has the receipt %v, %v", r, err)
		}
		w.wantErased(s) // though no turn has been rewritten yet

		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: "later", Body: []byte("new")}, Output: app.Output{Reply: []byte("new")}}))
		go s.Maintain()
		w.Await("the rows to be redacted", func() bool { return w.secretsInRows(n) == nil })
		time.Sleep(time.Second)
		w.wantErased(s)
		past, err := s.History(t.Context(), box, 2*confidedTurns+2, 10)
		w.Must(err)
		if r, err := w.activate(s, box).Receipt("later"); err != nil || string(r.Reply) != "new" || len(past) != 1 || string(past[0].Body) != "new" {
			t.Errorf("the turn after the erasure is %v, with the receipt %v, %v", past, r, err)
		}
	})
}

// The epoch is read as the erasing turn is prepared, and so from the rows as they were before it.
func TestErasureByAProducerIsNotUndoneByTheEndOfACall(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.feedingHost(w.Nodes[0], sevenEras)
		w.confide(s)
		a, turn := w.activate(s, box), erasing()
		turn.Producer = api.Producer{Stream: 7, Epoch: 1}
		w.Must(<-w.begin(a, turn))
		if r, err := a.Receipt("1"); r == nil || r.Reply != nil {
			t.Errorf("the activation that erased it has the receipt %v, %v", r, err)
		}
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Message: api.EraseMessage, Outcome: pb.Outcome_SKIPPED}}))
		w.wantErased(s)
		go s.Maintain()
		w.Await("the rows to be redacted", func() bool { return w.secretsInRows(w.Nodes[0]) == nil })
	})
}

func TestErasureThatAnEarlierReleaseUndidIsFinished(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		var version atomic.Uint32
		version.Store(13)
		s, err := journal.Fence(t.Context(), journal.Config{
			Log: w.Prefer(n, rig.Shard), DB: n.Disk.DB, Node: n.IP, Retention: time.Hour, Feeds: []string{box.Type},
			ClusterVersion: version.Load, Fail: func(err error) { t.Error(err) },
		})
		w.Must(err)
		w.confide(s)
		a := w.activate(s, box)
		save := func(change journal.Aside) error {
			draft, err := a.PrepareAside(change)
			w.Must(err)
			saved := make(chan error, 1)
			draft.Append(func(err error) { saved <- err })
			return <-saved
		}
		w.Must(<-w.begin(a, erasing()))
		w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: "later", Body: []byte("new")}, Output: app.Output{Reply: []byte("new")}}))
		go s.NewSweep(s.EraseAgainJob(), func(visits []*journal.Visit) error {
			for _, v := range visits {
				change, err := v.Plan(a)
				w.Must(err)
				w.Must(save(change))
			}
			return nil
		}).Run()
		time.Sleep(time.Minute) // in which a sweep that began too soon would end
		w.Must(save(journal.UndoErasure))
		go s.Maintain()
		time.Sleep(time.Minute)
		if w.secretsInRows(n) == nil {
			t.Fatal("the erasure was not undone")
		}

		version.Store(14)
		w.Await("the rows to be redacted", func() bool { return w.secretsInRows(n) == nil })
		w.wantErased(s)
		if r, err := a.Receipt("later"); err != nil || string(r.Reply) != "new" {
			t.Errorf("the turn after the erasure has the receipt %v, %v", r, err)
		}
	})
}

func TestShardThatBeganAtVersion14ErasesNothingAgain(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, _ := w.host(w.Nodes[0], week)
		w.Must(<-w.begin(w.activate(s, box), erasing()))
		go s.NewSweep(s.EraseAgainJob(), func([]*journal.Visit) error {
			t.Error("the sweep has taken a step")
			return journal.ErrEnded
		}).Run()
		time.Sleep(time.Minute)
	})
}

// fuse is a log that stalls once it has taken some entries.
type fuse struct {
	*replication.Lead
	left  int
	blown chan struct{}
}

func (f *fuse) Propose(command []byte, done func(any, error)) {
	if f.left--; f.left >= 0 {
		f.Lead.Propose(command, done)
	} else if f.left == -1 {
		close(f.blown)
	}
}

func TestErasureIsFinishedAfterAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	for steps, finished := 0, false; !finished && !t.Failed(); steps++ {
		synctest.Test(t, func(t *testing.T) {
			w := world{rig.New(t, rig.Config{Nodes: 3, Replicas: 3, Machine: journal.Machine{}}), t}
			first, holder := w.feedingHost(w.Nodes[0], sevenEras)
			w.confide(first)
			log, config := &fuse{holder.Lead, steps, make(chan struct{})}, first.Config
			config.Log = log
			s, err := journal.Fence(t.Context(), config)
			w.Must(err)
			a, acknowledged := w.activate(s, box), make(chan bool, 1)
			go s.Maintain()
			saved, ended := w.begin(a, erasing()), s.Context().Done()
			go func() {
				select {
				case err := <-saved:
					acknowledged <- err == nil
				case <-ended:
					acknowledged <- false
				}
			}()
			select {
			case <-log.blown:
			case <-time.After(time.Second):
				finished = true
			}
			for _, n := range w.Nodes {
				n.Crash()
			}
			for _, n := range w.Nodes {
				n.Restart()
			}

			s, _ = w.feedingHost(w.Nodes[1], sevenEras)
			if !<-acknowledged {
				// The cut can fall between the commit and its answer. Then all the rest must be gone too, with no second erasure.
				_, state, err := s.Read(t.Context(), box)
				w.Must(err)
				if state.Data != nil {
					w.Must(<-w.begin(w.activate(s, box), erasing()))
				} else if steps == 0 || finished {
					t.Fatalf("after %d steps the state is gone, by an erasure that was never proposed, or had time to be answered", steps)
				}
			}
			w.wantErased(s)
			go s.Maintain()
			for _, n := range w.Nodes {
				w.Await("the rows to be redacted", func() bool { return w.secretsInRows(n) == nil })
			}
			w.wantErased(s)
		})
	}
}

// A step holds up all the shard's turns, on every replica.
func TestErasureTakesLargeRepliesAFewAtATime(t *testing.T) {
	const ids = 24
	inWorld(t, 1, func(t *testing.T, w world) {
		n := w.Nodes[0]
		s, log := w.feedingHost(n, week)
		a := w.activate(s, box)
		for i := range ids {
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(i)}, Output: app.Output{Reply: make([]byte, 512<<10)}}))
		}
		w.Must(<-w.begin(a, erasing()))
		log.slow.Store(true)
		go s.Maintain()
		before := ids
		w.Await("the rows to be redacted", func() bool {
			time.Sleep(100 * time.Millisecond) // less than a step takes
			it, err := n.Disk.DB.NewIter(disk.Span{Start: []byte{disk.KindJournal}})
			w.Must(err)
			defer it.Close()
			left := 0
			for ok := it.First(); ok; ok = it.Next() {
				value, _ := it.Value()
				left += len(value) >> 19
			}
			if before-left > 8 {
				t.Errorf("one step read %d MiB of replies", (before-left)/2)
			}
			before = left
			return left == 0
		})
	})
}

// One replica is there throughout, one loses its power as the erasure ends, one is away for
// so long that it needs a snapshot, and one has been moved off its node before.
func TestErasedBytesLeaveEveryDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := world{rig.New(t, rig.Config{Nodes: 4, Replicas: 4, Machine: journal.Machine{}, Tune: func(c *replication.Config) { c.LogBytes = 1 << 10 }}), t}
		host, unlucky, absent, former := w.Nodes[0], w.Nodes[1], w.Nodes[2], w.Nodes[3]
		s, _ := w.feedingHost(host, sevenEras)
		w.confide(s)
		time.Sleep(time.Second)
		for _, n := range w.Nodes {
			n.Crash() // so that the rows are in tables
			n.Restart()
		}
		_, log := w.feedingHost(host, week)
		for _, n := range w.Nodes {
			if found := w.secretsInFiles(n, "/data"); len(found) < len(secrets) {
				t.Fatalf("before the erasure, the search finds only %v", found)
			}
		}
		w.Await("the move", func() bool { return log.Reshape(rig.IDs(host, unlucky, absent)) })
		w.Must(former.Store.Drop(rig.Shard, everything, log.Descriptor().Generation))
		absent.Crash()

		s, _ = w.feedingHost(host, week)
		go s.Maintain()
		w.Must(<-w.begin(w.activate(s, box), erasing()))
		time.Sleep(10 * time.Second)
		unlucky.Crash()
		unlucky.Restart()
		absent.Restart()

		time.Sleep(disk.PurgeEvery + 5*time.Minute)
		for _, n := range w.Nodes {
			if found := w.secretsInFiles(n, "/data"); found != nil {
				t.Errorf("%s still has %v", n.IP, slices.Compact(found))
			}
		}
		s, _ = w.feedingHost(absent, week)
		w.wantErased(s)
	})
}

// The log of a quiet shard is too short to be worth truncating, and has the turns as they were proposed.
func TestErasedBytesLeaveTheLogOfAQuietShard(t *testing.T) {
	for _, story := range []string{"plain", "after a split", "with a replica away", "away as the rows are purged"} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, 3, func(t *testing.T, w world) {
				actor := actorIn(upperHalf, 0)
				s, log := w.feedingHost(w.Nodes[0], week)
				w.Must(<-w.begin(w.activate(s, actor), &journal.Turn{Record: &pb.Record{Id: "1", Body: secret("body")}}))
				if story == "after a split" {
					w.Must(log.Split(t.Context(), upperHalf.Start, upperShard))
					s = w.hostOf(w.Nodes[0], upperShard, week)
				}
				w.Nodes[1].Crash() // so that its entries are in tables
				w.Nodes[1].Restart()
				time.Sleep(2 * time.Minute)
				if story == "away as the rows are purged" { // which is then due before the logs are given up
					time.Sleep(disk.PurgeEvery - 10*time.Minute)
				}
				w.Nodes[2].Crash()
				if story == "plain" || story == "after a split" {
					w.Nodes[2].Restart()
				}
				go s.Maintain()
				w.Must(<-w.begin(w.activate(s, actor), erasing()))
				switch story {
				case "with a replica away": // for so long that the others give up their logs
					time.Sleep(disk.PurgeEvery + time.Minute)
					w.Nodes[2].Restart()
				case "away as the rows are purged": // which moves the kept entries into tables, so they need their own purge
					time.Sleep(15 * time.Minute)
					w.Nodes[2].Restart()
				}
				time.Sleep(disk.PurgeEvery + time.Minute)
				for _, n := range w.Nodes {
					if found := w.secretsInFiles(n, "/data"); found != nil {
						t.Errorf("%s still has %v", n.IP, found)
					}
				}
			})
		})
	}
}

func TestErasedBytesLeaveALogThatIsKeptForAnAbsentReplica(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w world) {
		actor, absent := actorIn(upperHalf, 0), w.Nodes[2]
		s, _ := w.feedingHost(w.Nodes[0], week)
		absent.Crash()
		w.Must(<-w.begin(w.activate(s, actor), &journal.Turn{Record: &pb.Record{Id: "1", Body: secret("body")}}))
		go s.Maintain()
		w.Must(<-w.begin(w.activate(s, actor), erasing()))
		time.Sleep(disk.PurgeEvery * 3 / 2)
		for _, n := range w.Nodes[:2] {
			if found := w.secretsInFiles(n, "/data"); found != nil {
				t.Errorf("%s still has %v", n.IP, found)
			}
		}
	})
}

func TestErasureIsFinishedThoughLaterOnesOvertakeIt(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		s, log := w.feedingHost(w.Nodes[0], sevenEras)
		w.confide(s)
		a := w.activate(s, box)
		log.slow.Store(true)
		go s.Maintain()
		for i := range 300 { // several in the time that one step takes
			w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint("erase-", i)}, Output: app.Output{Ends: true, Erases: true}})
			time.Sleep(100 * time.Millisecond)
		}
		if left := w.secretsInRows(w.Nodes[0]); left != nil {
			t.Errorf("the rows still have %v", left)
		}
	})
}
