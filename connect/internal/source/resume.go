package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
)

// clockSlack is how far a connector's clock may be behind the one that timed a backup.
const clockSlack = time.Minute

// Start is where an operator has a source go on: at what it had reached by some time, at the oldest record, or else at its committed offsets.
type Start struct {
	time   time.Time
	oldest bool
}

// ParseStart reads the last argument of "resume".
func ParseStart(text string) (Start, error) {
	when, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "oldest" && text != "committed" {
		return Start{}, fmt.Errorf("%q is not oldest, committed, or a time like 2027-01-08T14:30:00Z", text)
	} else if when.After(time.Now()) {
		return Start{}, fmt.Errorf("%s is in the future", text)
	}
	return Start{when, text == "oldest"}, nil
}

// place moves a partition's offset and bookmark.
func (s Start) place(p saved, now basis) (offset int64, _ bookmark, _ error) {
	b, offset, known := p.bookmark, max(p.first, p.committed), true
	switch {
	case b.Rule != now.Rule && s != Start{}:
		return 0, b, errors.New("its records were sent with other actors or ids than they would now get, and would count twice")
	case b.Rule != now.Rule:
		b.Trail = nil // so that nothing before this is ever read again
	case s.oldest && len(b.Trail) > 0 && b.Trail[0].offset() <= p.end:
		offset = max(p.first, b.Trail[0].offset())
	case s.oldest && offset > p.end: // or else it stays where Kafka's tools have had it begin
		offset = p.first
	case !s.time.IsZero() && len(b.Trail) > 0:
		offset, known = b.Trail.at(s.time.Add(-clockSlack))
	}
	if !known || offset < p.first || offset > p.end {
		return 0, b, errors.New("it cannot be read from there any more; \"oldest\" goes back as far as it can")
	}
	if len(b.Trail) == 0 && b.Rule == now.Rule {
		b.Trail = trail{{0, offset}}
	}
	return offset, bookmark{now, b.Trail.with(time.Now(), offset)}, nil
}

// Resume sets a source's offsets, and says that they hold for the cluster as it now is.
func Resume(ctx context.Context, f *config.File, s *config.Source, status *job.Status, start Start, out io.Writer) error {
	ctx, e, err := open(ctx, f, s, status)
	if err != nil {
		return err
	}
	defer e.close()
	partitions, err := e.partitions(ctx)
	if err != nil {
		return err
	}
	var moved kadm.Offsets
	var report strings.Builder
	for _, number := range slices.Sorted(maps.Keys(partitions)) {
		p := partitions[number]
		offset, b, err := start.place(p, e.basis)
		if err != nil {
			return fmt.Errorf("partition %d: %w", number, err)
		}
		moved.Add(kadm.Offset{Topic: string(s.Topic), Partition: number, At: offset, LeaderEpoch: -1, Metadata: b.String()})
		fmt.Fprintf(&report, "Partition %d goes on at offset %d. It was at %d, and the topic begins at %d.\n", number, offset, p.committed, p.first)
	}
	if len(moved) == 0 {
		return fmt.Errorf("the source has no offsets in %s, and so begins at its oldest record anyway", s.Topic)
	}
	for began := time.Now(); ; { // a member that was killed stays in the group for some seconds
		err := kadm.NewClient(e.kafka).CommitAllOffsets(ctx, s.Name.Group(), moved)
		if err == nil {
			_, err = io.WriteString(out, report.String())
			return err
		} else if !errors.Is(err, kerr.UnknownMemberID) && !errors.Is(err, kerr.RebalanceInProgress) {
			return err
		} else if time.Since(began) > 3*patience || !job.Sleep(ctx, 200*time.Millisecond) {
			return errors.New("the source is running; stop its connectors first")
		}
	}
}
