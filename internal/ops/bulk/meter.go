package bulk

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
)

// Counts say what has become of a job's items.
type Counts struct {
	Done       int64 `json:"done"`
	Duplicates int64 `json:"duplicates"` // had been done before
	Failed     int64 `json:"failed"`
	Gone       int64 `json:"gone,omitzero"` // were for actors with state, and theirs had lost it
}

// Meter counts a job's items, names those that fail, and draws a progress bar. It is safe for concurrent use.
type Meter struct {
	Log io.Writer
	// Terminal has the bar drawn in place. Otherwise it gets a line now and then.
	Terminal bool
	// Escape makes a text from outside fit to be shown.
	Escape func(string) string

	mu      sync.Mutex
	counts  Counts
	share   float64 // of the job that has been read, or 0 if that is unknown
	pending int64   // items that have been read, and are not yet counted
	showing bool
}

// Done counts some items.
func (m *Meter) Done(n int, duplicates bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if duplicates {
		m.counts.Duplicates += int64(n)
	} else {
		m.counts.Done += int64(n)
	}
}

func (m *Meter) gone() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Gone++
}

// Fail counts an item, and names it.
func (m *Meter) Fail(item string, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Failed++
	m.wipe()
	fmt.Fprintln(m.Log, strings.ReplaceAll(m.Escape(item+": "+why.Error()), "\n", `\n`))
}

// Reach says what share of the job has been read.
func (m *Meter) Reach(share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.share = min(share, 1)
}

func (m *Meter) setPending(n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pending = n
}

// Start draws the bar until stop is called.
func (m *Meter) Start() (stop func() Counts) {
	every := 2 * time.Second
	if m.Terminal {
		every = 200 * time.Millisecond
	}
	began, tick, over := time.Now(), time.Tick(every), make(chan struct{})
	go func() {
		for {
			select {
			case <-tick:
				m.draw(time.Since(began))
			case <-over:
				return
			}
		}
	}()
	return func() Counts {
		over <- struct{}{}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.wipe()
		return m.counts
	}
}

func (m *Meter) draw(spent time.Duration) {
	const width = 20
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wipe()
	done := m.counts.Done + m.counts.Duplicates
	line := fmt.Sprintf("%s done, %s failed, %s/s", humanize.Comma(done), humanize.Comma(m.counts.Failed), humanize.Comma(int64(float64(done)/spent.Seconds())))
	if m.share > 0 {
		counted := done + m.counts.Failed + m.counts.Gone
		share := m.share * float64(counted) / float64(max(counted+m.pending, 1))
		line = fmt.Sprintf("[%-*s] %3d%%  %s", width, strings.Repeat("#", int(share*width)), int(share*100), line)
	}
	if m.showing = m.Terminal; !m.Terminal {
		line += "\n"
	}
	fmt.Fprint(m.Log, line)
}

func (m *Meter) wipe() {
	if m.showing {
		m.showing = false
		fmt.Fprint(m.Log, "\r\x1b[K")
	}
}
