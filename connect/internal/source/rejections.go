package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

const (
	headerPrefix = "keelhaul-"

	// maxRejectedBytes may wait before the source stops reading.
	maxRejectedBytes = 64 << 20
	// earlyPause is how often the records that a handler has called too early are sent again.
	earlyPause = time.Second
)

// ownHeaders are those that a dead letter gets. A producer may use other names with the prefix.
var ownHeaders = []string{"code", "reason", "id", "topic", "partition", "offset", "read-by", "first-id", "retry-id", "refused-id", "refused-key", "final", "omitted"}

var errNewDeclaration = errors.New("a message now declares another place for its id or its key")

// declaresOtherwise reports whether a node's rejection is that of api.Webhook.Fill, which has no code of
// its own. A record that is sent has passed the same check here, so that node has another declaration.
func declaresOtherwise(problem *client.Error) bool {
	return problem.Code == client.CodeInvalid && strings.HasPrefix(problem.Detail, "the message takes its ")
}

// rejection is a record that the cluster will not apply, or not yet.
type rejection struct {
	*item
	problem    *client.Error
	earlySince time.Time // zero after its first attempt
}

func (r rejection) size() int { return 500 + len(r.Key) + len(r.Value) }

// rejections sends early records again, and writes the others to the dead-letter topic.
type rejections struct {
	consumer *consumer
	logged   time.Time

	mu          sync.Mutex
	early, dead []rejection
	bytes       int
}

func (rs *rejections) add(r rejection) {
	r.answered.Store(true)
	r.earlySince = cmp.Or(r.earlySince, time.Now())
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.bytes += r.size(); r.problem.Code == client.CodeNotYet && time.Since(r.earlySince) < *rs.consumer.NotYetFor {
		rs.early = append(rs.early, r)
	} else {
		rs.dead = append(rs.dead, r)
	}
}

func (rs *rejections) full() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.bytes > maxRejectedBytes
}

// take empties one of the lists, and returns it in the order of the offsets.
func (rs *rejections) take(list *[]rejection) (taken []rejection) {
	rs.mu.Lock()
	taken, *list = *list, nil
	for _, r := range taken {
		rs.bytes -= r.size()
	}
	rs.mu.Unlock()
	slices.SortFunc(taken, func(a, b rejection) int { return cmp.Compare(a.Offset, b.Offset) })
	return taken
}

func (rs *rejections) work(ctx context.Context) error {
	for retried := time.Now(); job.Sleep(ctx, 50*time.Millisecond); {
		if err := rs.bury(ctx, rs.take(&rs.dead)); err != nil {
			return err
		} else if time.Since(retried) < earlyPause {
			continue
		}
		for _, r := range rs.take(&rs.early) {
			m, _ := rs.consumer.message(r.Record)
			if err := rs.consumer.send(r.item, m, r.earlySince); err != nil {
				return err
			}
		}
		retried = time.Now()
	}
	return nil
}

// bury finishes some records once the broker has their dead letters.
func (rs *rejections) bury(ctx context.Context, dead []rejection) error {
	if len(dead) == 0 {
		return nil
	}
	c := rs.consumer
	// A release that moves a message's id makes every record invalid, through no fault of theirs.
	if declared, err := declarations(ctx, c.keelhaul, c.Source); err != nil {
		return err
	} else if !maps.Equal(declared, c.declared) {
		return errNewDeclaration
	}
	letters, err := c.newLetters(ctx, dead)
	if err != nil {
		return err
	}
	for _, result := range c.kafka.ProduceSync(ctx, letters...) {
		// A broker rejects a whole batch for its size, so each is tried alone before it is cut down.
		for _, again := range []*kgo.Record{result.Record, withoutContents(result.Record)} {
			if errors.Is(result.Err, kerr.MessageTooLarge) {
				result.Err = c.kafka.ProduceSync(ctx, again).FirstErr()
			}
		}
		if result.Err != nil {
			return fmt.Errorf("writing to the dead-letter topic %s: %w", c.DeadLetters, result.Err)
		}
	}
	if len(letters) > 0 && time.Since(rs.logged) > time.Minute {
		rs.logged = time.Now()
		c.status.Log.Warn("records are going to the dead-letter topic", "partition", dead[0].Partition, "offset", dead[0].Offset, "code", dead[0].problem.Code)
	}
	c.status.DeadLetters.Add(float64(len(letters)))
	for _, r := range dead {
		c.status.Records.Inc()
		r.finish()
	}
	return nil
}

func isOurs(h kgo.RecordHeader) bool {
	name, prefixed := strings.CutPrefix(h.Key, headerPrefix)
	return prefixed && slices.Contains(ownHeaders, name)
}

var (
	errNamesNoSource = api.Errorf(api.CodeInvalid, "this letter does not name its source, and another may have applied "+
		"its record; add the header keelhaul-read-by with the name of the source that it is for, and put it back")
	errLacksRetryID = api.Errorf(api.CodeInvalid, "this was a refusal's letter with no id for its retry; unless you "+
		"put a copy of it back before the connector's upgrade, put this one back with all its headers")
	errMayBeRefused = api.Errorf(api.CodeRefused, "a dead letter of an earlier release says that this record was refused, "+
		"and may have been put back; only if it has not counted in this source, put this one back without keelhaul-id")
	errWasRefused = api.Errorf(api.CodeRefused, "a replay has left this record out, since it was refused before; put this letter "+
		"back as a refusal's, even if a redo had applied it, unless its event is void or was sent again without a letter's headers")
)

// deadLetter is the record as it was, with headers that say why and from where.
func (m *mapping) deadLetter(r *kgo.Record, problem *client.Error) *kgo.Record {
	letter := &kgo.Record{Topic: string(m.DeadLetters), Key: r.Key, Value: r.Value, Headers: slices.Clone(r.Headers)}
	set := func(name, value string) {
		key := headerPrefix + name
		letter.Headers = slices.DeleteFunc(letter.Headers, func(h kgo.RecordHeader) bool { return h.Key == key })
		letter.Headers = append(letter.Headers, kgo.RecordHeader{Key: key, Value: []byte(value)})
	}
	reason := fmt.Sprintf("%.2000s", problem.Detail)
	if namesNoSource(r) { // and it must stay so, since each source of the topic writes it again
		set("reason", reason)
		if idInHeaders(r) == "" {
			set("retry-id", m.place(r))
		} else if says(r, "id") != "" && says(r, "code") == string(client.CodeRefused) {
			set("retry-id", api.RetryID(says(r, "id")))
		}
		return letter
	}
	message, _ := m.message(r)
	id := cmp.Or(message.ID, m.carriedID(r), m.own(m.place(r)))
	letter.Headers = slices.DeleteFunc(letter.Headers, isOurs)
	set("code", string(problem.Code))
	set("reason", reason)
	set("id", fmt.Sprintf("%.200s", id))
	set("topic", r.Topic)
	set("partition", strconv.Itoa(int(r.Partition)))
	set("offset", strconv.FormatInt(r.Offset, 10))
	set("read-by", string(m.Name))
	if first := m.firstIDOf(r); first != "" { // or else it is not known
		set("first-id", first)
	}
	if problem.Code == client.CodeRefused {
		set("retry-id", api.RetryID(id))
		message.Retries = cmp.Or(message.Retries, id)
	} else {
		set("final", "true") // see failures.go
	}
	if message.Retries != "" {
		set("refused-id", message.Retries)
		set("refused-key", message.Key)
	} else if says(r, "refused-id") != "" && says(r, "read-by") == string(m.Name) { // it is too bad to have a message
		set("refused-id", says(r, "refused-id"))
		set("refused-key", says(r, "refused-key"))
	}
	return letter
}

// firstIDOf is the [firstID] that a record's letter gets.
func (m *mapping) firstIDOf(r *kgo.Record) string {
	if isPutBack(r) {
		return firstID(r)
	}
	return fmt.Sprintf("%.200s", cmp.Or(idInHeaders(r), m.place(r)))
}

// withoutContents stands in for a dead letter that is too large for its topic.
func withoutContents(letter *kgo.Record) *kgo.Record {
	ours := slices.DeleteFunc(slices.Clone(letter.Headers), func(h kgo.RecordHeader) bool { return !isOurs(h) })
	return &kgo.Record{Topic: letter.Topic, Headers: append(ours, kgo.RecordHeader{Key: headerPrefix + "omitted", Value: []byte("true")})}
}
