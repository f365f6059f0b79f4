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

// ownWord is the way on where the connector cannot know which records the cluster has.
const ownWord = `set the group's offset to the first record that the cluster lacks, with kafka-consumer-groups, and resume from "committed"`

// place moves a partition's offset and bookmark.
func (s Start) place(p saved, e *ends) (entry, error) {
	offset, known, began := max(p.first, p.committed), true, p.Trail[0]
	newRule, restored := !e.sameRule(p), p.History != e.basis.History
	switch {
	case newRule && (s != Start{} || restored && !p.moved):
		return entry{}, errors.New("records that must be sent again had other actors or ids than they would now get, and would count twice; " +
			"change that back until the source has been resumed and has caught up, or else " + ownWord)
	case newRule && p.unsent > offset && !p.moved:
		return entry{}, fmt.Errorf("the source did not stop cleanly, so records from offset %d to %d may be applied, and would count twice; "+
			"change their keys and ids back, let it catch up and stop it again, or else %s", offset, p.unsent-1, ownWord)
	case newRule:
		if began.second() == 0 {
			p.Began = began.offset()
		}
		p.Trail, p.rules = nil, rules{} // so that nothing before this is ever read again
	case began.second() > 0 && began.offset() > p.first && (s.oldest && restored || !s.time.IsZero() && s.time.Add(-clockSlack).Unix() < began.second()):
		return entry{}, fmt.Errorf("records before offset %d were sent with other actors or ids, so none of them can be sent again; "+
			"give the time of a backup from after %s, or else %s", began.offset(), time.Unix(began.second(), 0).Add(clockSlack).UTC().Format(time.RFC3339), ownWord)
	case s.oldest && began.offset() <= p.end:
		offset = max(p.first, began.offset())
	case s.oldest:
		offset = p.first
	case !s.time.IsZero():
		if err := s.beforeBreaks(p.descent, e.descent); restored && err != nil {
			return entry{}, err
		}
		offset, known = p.Trail.at(s.time.Add(-clockSlack))
	}
	if !known || offset < p.first || offset > p.end {
		return entry{}, errors.New("it cannot be read from there any more; \"oldest\" goes back as far as it can")
	}
	if offset < p.committed || restored {
		p.Replay = p.end
	}
	p.committed, p.Trail = offset, p.Trail.with(time.Now(), offset)
	return e.goingOn(p), nil
}

// beforeBreaks fails if the cluster may have lost records by the time already. The trail knows nothing of a break that the source was not resumed after.
// After a break that only the ledger has, it tells of another copy of the cluster, and in another lineage it tells of another cluster throughout.
func (s Start) beforeBreaks(fed, now descent) error {
	const advice = `so no time says which records this one has; give "oldest", or else ` + ownWord
	switch {
	case fed.Lineage == "" || now.Lineage == "":
		return errors.New("an earlier release has not said which cluster the source last sent its records to, " + advice)
	case fed.Lineage != now.Lineage:
		return errors.New("the source last sent its records to a cluster that was founded apart from this one, " + advice)
	case !fed.AllDated || !now.AllDated:
		return errors.New("the cluster may have had a restore or a recovery whose date is not known, " + advice)
	}
	parted := len(fed.BreaksMs)
	for parted > 0 && !slices.Contains(now.BreaksMs, fed.BreaksMs[parted-1]) {
		parted--
	}
	if parted < len(fed.BreaksMs) && s.time.UnixMilli() > fed.BreaksMs[parted] {
		return fmt.Errorf(`the source has sent records to another copy of the cluster, which was restored or recovered at %s; `+
			`give "oldest", or a time no later than that`, time.UnixMilli(fed.BreaksMs[parted]).UTC().Format(time.RFC3339))
	}
	since := slices.DeleteFunc(slices.Clone(now.BreaksMs), func(date int64) bool { return slices.Contains(fed.BreaksMs, date) })
	if len(since) == 0 {
		return nil
	}
	first := time.UnixMilli(since[0]).UTC()
	if sure := first.Add(-clockSlack); len(since) > 1 && s.time.After(sure) {
		return fmt.Errorf(`the cluster has been restored or recovered more than once, and may have lacked records by that time; `+
			`give "oldest", or the time that the first of those went back to, which must be before %s`, sure.Format(time.RFC3339))
	} else if s.time.After(first.Add(clockSlack)) {
		return fmt.Errorf(`the cluster was restored or recovered before that time, at %s; give "oldest", or the time that it went back to`, first.Format(time.RFC3339))
	}
	return nil
}

// Resume sets a source's offsets, and says that they hold for the cluster as it now is.
func Resume(ctx context.Context, f *config.File, s *config.Source, status *job.Status, start Start, out io.Writer) error {
	ctx, e, err := open(ctx, f, s, status)
	if err != nil {
		return err
	}
	defer e.close()
	partitions, err := e.openLedger(ctx)
	if err != nil {
		return err
	}
	var moved kadm.Offsets
	var report strings.Builder
	entries, begun := map[int32]entry{}, false
	for _, number := range slices.Sorted(maps.Keys(partitions)) {
		p := partitions[number]
		next, err := start.place(p, e)
		if err != nil {
			return fmt.Errorf("partition %d: %w", number, err)
		}
		entries[number], begun = next, begun || p.inGroup || p.inLedger || p.committed < p.first
		moved.Add(kadm.Offset{Topic: string(s.Topic), Partition: number, At: next.Offset, LeaderEpoch: -1, Metadata: next.bookmark.String()})
		fmt.Fprintf(&report, "Partition %d goes on at offset %d. It was at %d, and the topic begins at %d.\n", number, next.Offset, p.committed, p.first)
	}
	if !begun {
		return fmt.Errorf("the source has no offsets in %s, and so begins at its oldest record anyway", s.Topic)
	}
	for began := time.Now(); ; { // a member that was killed stays in the group for some seconds
		err := kadm.NewClient(e.kafka).CommitAllOffsets(ctx, s.Name.Group(), moved)
		if err == nil {
			if err = e.writeLedger(ctx, e.kafka, entries); err == nil {
				_, err = io.WriteString(out, report.String())
			}
			return err
		} else if !errors.Is(err, kerr.UnknownMemberID) && !errors.Is(err, kerr.RebalanceInProgress) {
			return err
		} else if time.Since(began) > 3*patience || !job.Sleep(ctx, 200*time.Millisecond) {
			return errors.New("the source is running; stop its connectors first")
		}
	}
}
