package shipping

import (
	"log/slog"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// newsboard is what a node can tell an operator about the archive. Ages are kept by the monotonic clock,
// so that they go on rising while no news comes.
type newsboard struct {
	log      *slog.Logger
	settings func() api.Archiving

	mu sync.Mutex
	known
}

// known is about the archive that was started at one time.
type known struct {
	started       int64
	cut, oldest   time.Time // zero if unknown
	trouble       string
	troubledSince time.Time
	loggedAt      time.Time
}

// logTroubleAfter keeps the rounds that a failover costs out of the log. Lasting trouble is logged again that often.
const logTroubleAfter, logTroubleEvery = 15 * time.Second, 5 * time.Minute

func (n *newsboard) lock() {
	n.mu.Lock()
	if started := n.settings().StartedMs; started != n.started {
		n.known = known{started: started}
	}
}

func (n *newsboard) noteCut(age time.Duration) {
	n.lock()
	defer n.mu.Unlock()
	if at := time.Now().Add(-max(age, 0)); at.After(n.cut) {
		n.cut = at
	}
}

func (n *newsboard) cutAge() (age time.Duration, hasCut bool) {
	n.lock()
	defer n.mu.Unlock()
	if n.cut.IsZero() {
		return 0, false
	}
	return time.Since(n.cut), true
}

func (n *newsboard) noteOldest(age time.Duration) {
	n.lock()
	defer n.mu.Unlock()
	n.oldest = time.Now().Add(-age)
}

// noteTrouble is told the outcome of each round.
func (n *newsboard) noteTrouble(trouble string) {
	n.lock()
	defer n.mu.Unlock()
	if n.trouble == "" {
		n.troubledSince = time.Now()
	}
	n.trouble = trouble
	switch {
	case trouble == "" && !n.loggedAt.IsZero():
		n.loggedAt = time.Time{}
		n.log.Info("the archive is in order again")
	case trouble != "" && time.Since(n.troubledSince) > logTroubleAfter && time.Since(n.loggedAt) > logTroubleEvery:
		n.loggedAt = time.Now()
		n.log.Warn("the archive is held up; see `keelhaul doctor`", "why", trouble)
	}
}

// retire forgets what only a recorder can know.
func (n *newsboard) retire() {
	n.lock()
	defer n.mu.Unlock()
	n.known = known{started: n.started, cut: n.cut}
}

// report is nil if there is no archive.
func (n *newsboard) report(now time.Time) *api.ArchiveReport {
	settings := n.settings()
	if !settings.On() {
		return nil
	}
	n.lock()
	defer n.mu.Unlock()
	r := &api.ArchiveReport{Archiving: settings, Trouble: n.trouble, HasCut: !n.cut.IsZero()}
	r.CutAgeMs = max(now.UnixMilli()-settings.StartedMs, 0)
	if r.HasCut {
		r.CutAgeMs = time.Since(n.cut).Milliseconds()
	}
	if !n.oldest.IsZero() {
		r.OldestAgeMs = time.Since(n.oldest).Milliseconds()
	}
	return r
}
