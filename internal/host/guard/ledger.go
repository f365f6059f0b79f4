package guard

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/guard/guardpb"
)

const (
	// ledgerFile is in the data folder. So is crashFile, to which Go copies its report of a crash.
	ledgerFile, crashFile = "incidents", "quarantine-crash"
	// maxOfAKind incidents are kept, the latest.
	maxOfAKind = 512
)

// formerFiles are those in which earlier releases noted the calls that were running.
var formerFiles = []string{"quarantine", "quarantine-history"}

// ledger is the incidents that a node knows of, and the verdict that follows from them.
//
// Its file also says that a process is running, until that stops in order. So the next finds its death there.
type ledger struct {
	cfg     Config
	verdict atomic.Pointer[verdict]
	changed chan struct{} // there is something to save, or to tell

	mu        sync.Mutex
	incidents []*pb.Incident // the latest first; replaced whole
	version   uint64         // rises with each change to them
	findings  uint64         // how often this node has had news of its own
	doubts    int            // see [ledger.doubt]
	unmarked  bool           // the file does not say that this process runs
	saved     []*pb.Incident // as the file has them

	saving       chan struct{} // held while the disk is waited for, and guards the rest
	savedVersion uint64
	life         uint64 // zero once it is closed
}

func openLedger(c Config) *ledger {
	l := &ledger{cfg: c, changed: make(chan struct{}, 1), saving: make(chan struct{}, 1), version: 1}
	if c.Dir != "" {
		l.life, l.unmarked = max(c.Env.Rand.Uint64(), 1), true
		reported := l.keepCrashReport()
		for _, name := range formerFiles {
			_ = c.Env.FS.Remove(l.path(name)) // most folders never had it
		}
		last := l.load()
		l.incidents = last.Incidents
		if last.Life != 0 && !reported && rebooted(last.Boot, c.Env.Boot) {
			c.Env.Log.Info("this node's last process has ended with its machine")
		} else if last.Life != 0 {
			c.Env.Log.Warn("this node's last process did not stop in order")
			death := &pb.Incident{Id: last.Life, TimeMs: c.Env.Now().UnixMilli(), Node: uint64(c.Self)}
			l.incidents = slices.Insert(l.incidents, 0, death)
			l.findings++
		}
		l.save()
	}
	l.review()
	return l
}

func (l *ledger) path(name string) string { return l.cfg.Env.FS.PathJoin(l.cfg.Dir, name) }

// rebooted needs the kernel's word. That the page in --run-dir is gone would not do, since a container may lose it at
// each crash.
func rebooted(then, now uint64) bool { return then != 0 && now != 0 && then != now }

// keepCrashReport reports whether Go has left one of the last process.
func (l *ledger) keepCrashReport() (reported bool) {
	e := l.cfg.Env
	if e.KeepCrash == nil {
		return false
	}
	last, err := e.KeepCrash(l.path(crashFile))
	if err != nil {
		e.Log.Error("if this node crashes, Go's report may be lost", "err", err)
	}
	return last != ""
}

// load takes a file that cannot be read for a death.
func (l *ledger) load() *pb.History {
	e := l.cfg.Env
	f, err := e.FS.Open(l.path(ledgerFile))
	if errors.Is(err, fs.ErrNotExist) {
		return new(pb.History)
	}
	h := new(pb.History)
	if err == nil {
		defer f.Close()
		var data []byte
		data, err = io.ReadAll(f)
		err = errors.Join(err, h.UnmarshalVT(data))
	}
	if err != nil {
		e.Log.Warn("cannot read how this node's last process has ended", "err", err)
		return &pb.History{Life: ^l.life}
	}
	return h
}

// save returns once the present incidents are synced. If the disk refuses, the node carries on.
func (l *ledger) save() {
	l.saving <- struct{}{}
	defer func() { <-l.saving }()
	if l.life != 0 {
		l.write()
	}
}

// close lets no later save touch the folder, which may be another process's by then.
func (l *ledger) close() {
	l.saving <- struct{}{}
	defer func() { <-l.saving }()
	if l.life != 0 {
		l.life, l.savedVersion = 0, 0
		l.write()
	}
}

func (l *ledger) write() {
	l.mu.Lock()
	incidents, version := l.incidents, l.version
	l.mu.Unlock()
	if version == l.savedVersion {
		return
	}
	history := &pb.History{Life: l.life, Boot: l.cfg.Env.Boot, Incidents: incidents}
	if err := l.replaceFile(codec.Encode(history)); err != nil {
		l.cfg.Env.Log.Debug("cannot save the incidents", "err", err)
		return
	}
	l.savedVersion = version
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saved, l.unmarked = incidents, false
}

func (l *ledger) replaceFile(data []byte) error {
	fs, draft := l.cfg.Env.FS, l.path(ledgerFile+".new")
	f, err := fs.Create(draft, "")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, l.path(ledgerFile)); err != nil {
		return err
	}
	dir, err := fs.OpenDir(l.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// note adds a finding of this node's, and has peers told.
func (l *ledger) note(i *pb.Incident) {
	i.Node, i.Executable, i.TimeMs = uint64(l.cfg.Self), l.cfg.Executable, l.cfg.Env.Now().UnixMilli()
	i.Id = xxhash.Sum64(fmt.Appendln(nil, int32(i.Kind), i.Node, i.Executable, i.Code, i.Actor))
	l.learn([]*pb.Incident{i})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.findings++
	wake.Up(l.changed)
}

// learn takes in those incidents that are news. They bear on the next call.
func (l *ledger) learn(told []*pb.Incident) {
	if len(told) == 0 {
		return
	}
	now := l.cfg.Env.Now()
	l.mu.Lock()
	known := make(map[uint64]int64, len(l.incidents))
	for _, i := range l.incidents {
		known[i.Id] = i.TimeMs
	}
	news := slices.DeleteFunc(slices.Clone(told), func(i *pb.Incident) bool {
		ms, found := known[i.Id]
		return found && ms >= i.TimeMs || !counts(i, l.cfg.Executable, now)
	})
	if len(news) > 0 {
		l.incidents = latest(append(news, l.incidents...))
		l.version++
	}
	l.mu.Unlock()
	if len(news) > 0 {
		l.review()
		wake.Up(l.changed)
	}
}

// latest sorts incidents, and drops those that later ones replace or crowd out.
func latest(incidents []*pb.Incident) []*pb.Incident {
	slices.SortStableFunc(incidents, func(a, b *pb.Incident) int { return cmp.Compare(b.TimeMs, a.TimeMs) })
	seen, ofKind := map[uint64]bool{}, map[pb.Incident_Kind]int{}
	var kept []*pb.Incident
	for _, i := range incidents {
		if !seen[i.Id] && ofKind[i.Kind] < maxOfAKind {
			seen[i.Id], kept = true, append(kept, i)
			ofKind[i.Kind]++
		}
	}
	return kept
}

// doubt counts a shard whose deaths may be too many for all that the node knows, or with -1 one that is in doubt no more.
func (l *ledger) doubt(delta int) {
	l.mu.Lock()
	l.doubts += delta
	l.mu.Unlock()
	l.review()
}

// review drops the incidents that count no more, and makes the verdict anew. It reports whether time alone may
// change that.
func (l *ledger) review() (restless bool) {
	c, now := &l.cfg, l.cfg.Env.Now()
	shards := c.Shards()
	l.mu.Lock()
	defer l.mu.Unlock()
	lapsed := func(i *pb.Incident) bool { return !counts(i, c.Executable, now) }
	if slices.ContainsFunc(l.incidents, lapsed) {
		l.incidents = slices.DeleteFunc(slices.Clone(l.incidents), lapsed)
		l.version++
	}
	v := judge(l.incidents, shards, c.Executable)
	switch {
	case c.Always:
		v.all = "--always-in-workers is set"
	case v.all != "":
	case l.doubts > 0:
		v.all = "a node does not answer, and may be one too many that has ended in the last hour"
	case l.unmarked:
		v.all = "the data folder takes no note that this process runs, so its death would go uncounted"
	case len(v.actors) == 0:
		v = nil
	}
	switch was := l.verdict.Swap(v); {
	case c.Launch == nil || was.coversAll() == v.coversAll():
	case v.coversAll():
		c.Env.Log.Warn("the application's code now runs in workers, which is slower", "because", v.all)
	default:
		c.Env.Log.Info("the application's code runs in the node again")
	}
	return len(l.incidents) > 0 || l.unmarked
}

// present returns the incidents, which nobody may change, and the count of this node's findings.
func (l *ledger) present() (_ []*pb.Incident, findings uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.incidents, l.findings
}

// hasSaved reports whether the file has all the deaths of a node that the ledger has.
func (l *ledger) hasSaved(node ident.Node) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.ContainsFunc(l.incidents, func(i *pb.Incident) bool {
		return i.Kind == pb.Incident_DEATH && i.Node == uint64(node) && !slices.Contains(l.saved, i)
	})
}
