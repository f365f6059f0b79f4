// Package source turns a Kafka topic into sends, exactly once and in order for each key.
//
// Neither promise rests on the consumer group, whose members overlap whenever one is paused or cut off.
//
//   - A record has the same id whoever reads it (mapping.go), and the cluster applies an id once.
//   - An offset is committed only when every record before it has had its turn, or is a dead letter (progress.go).
//   - Every member begins at such an offset, and its client sends each actor's records in order (order.go).
//     So whichever member first gets a record applied, the actor's earlier ones have been.
//   - An offset says of which topic and which history of the cluster it is true (bookmark.go).
//   - A source goes on only from a record of its own, which outlasts the group's offsets (ledger.go, saved.go).
//
// Members may read different records of a compacted topic. There the cluster fences a partition's earlier owners (compacted.go).
package source

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

const (
	// patience is how long a broker has to answer, and how long a record may wait before that is reported.
	patience = 5 * time.Second
	// pollRecords bounds a batch, and so how much one slow record keeps from being committed behind it.
	pollRecords = 2000
)

var errNewTopic = errors.New("the topic has been deleted and made again; the new one will be read from its start")

// consumer is one run of a source.
type consumer struct {
	*ends
	group    *kgo.Client
	status   *job.Status
	offsets  *offsets
	rejected *rejections
	underWay underWay
	failures failures
}

// Run sends a topic's records until ctx ends or something fails.
func Run(ctx context.Context, f *config.File, s *config.Source, status *job.Status) error {
	// The work outlasts ctx for a moment, so that what has been read can be finished and committed.
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(patience, cancel) })()
	working, e, err := open(lasting, f, s, status)
	if err != nil {
		return err
	}
	defer e.close()
	if err := e.begin(working); err != nil { // before joining, since "resume" needs an empty group
		return err
	}
	policy := topics.Setting(working, e.kafka, string(s.Topic), "cleanup.policy")
	c := &consumer{ends: e, status: status, underWay: underWay{sends: map[messageID]*sending{}}}
	c.offsets = &offsets{ends: e, compacted: policy == nil || strings.Contains(*policy, "compact"), partitions: map[int32]*partition{}}
	c.rejected = &rejections{consumer: c}
	member, leave := context.WithCancel(context.Background())
	made := make(chan struct{})
	c.offsets.group = func() *kgo.Client { <-made; return c.group }
	c.group, err = f.Kafka.Client(append(c.offsets.options(), kgo.WithContext(member), kgo.FetchMaxBytes(4<<20))...)
	if close(made); err != nil {
		leave()
		return err
	}
	status.Started()
	var helpers sync.WaitGroup
	helpers.Go(func() { e.keelhaul.Fail(c.rejected.work(working)) })
	helpers.Go(func() { e.keelhaul.Fail(c.keepUp(working)) })
	helpers.Go(func() {
		for job.Sleep(working, lease/4) {
			c.offsets.renewLease(working)
		}
	})

	reading, stopReading := context.WithCancel(working)
	defer context.AfterFunc(ctx, stopReading)()
	if err := c.read(reading); ctx.Err() == nil {
		e.keelhaul.Fail(err)
	}
	for _, idle := c.offsets.oldest(); !idle && job.Sleep(working, 10*time.Millisecond); {
		_, idle = c.offsets.oldest()
	}
	e.keelhaul.Fail(nil)
	helpers.Wait()
	defer time.AfterFunc(patience, leave).Reset(0)
	err = c.offsets.stop(member, c.group)
	if c.group.Close(); err == nil && ctx.Err() != nil {
		err = e.leftClean()
	}
	if err != nil && ctx.Err() != nil {
		status.Log.Warn("the stop was not clean; that loses nothing, but do not change how records get their keys or ids before one that is", "error", err)
	}
	return context.Cause(working)
}

func (c *consumer) read(ctx context.Context) error {
	for {
		for c.rejected.full() && job.Sleep(ctx, 10*time.Millisecond) {
		}
		fetches := c.group.PollRecords(ctx, pollRecords)
		producers := c.offsets.producers()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, failure := range fetches.Errors() {
			if err := c.judge(failure); err != nil {
				return err
			}
		}
		for _, fetch := range fetches {
			for _, topic := range fetch.Topics {
				if err := c.take(ctx, topic, producers); err != nil {
					return err
				}
			}
		}
	}
}

// judge returns nil for a failure after which the Kafka client goes on by itself.
func (c *consumer) judge(failure kgo.FetchError) error {
	if _, cut := errors.AsType[*kgo.ErrDataLoss](failure.Err); cut {
		c.status.Log.Warn("the broker has lost records that were already sent; reading on from where its log now differs", "error", failure.Err)
		return nil
	} else if errors.Is(failure.Err, kerr.OffsetOutOfRange) {
		return c.errGone(failure.Partition)
	}
	return fmt.Errorf("reading %s: %w", c.Topic, failure.Err)
}

func (c *consumer) take(ctx context.Context, topic kgo.FetchTopic, producers map[int32]*api.Producer) error {
	for _, fetched := range topic.Partitions {
		if len(fetched.Records) == 0 {
			continue
		} else if topicIDText(topic.TopicID) != c.basis.TopicID {
			return errNewTopic
		}
		p := c.offsets.partition(fetched.Partition)
		items := p.add(fetched.Records, producers[fetched.Partition])
		if err := c.offsets.mayHold(p, producers[fetched.Partition]); err != nil {
			return err
		}
		c.offsets.readsFrom(p, items[0].Offset)
		for i := range items {
			it := &items[i]
			if it.Attrs.IsControl() {
				it.finish()
				continue
			}
			m, bad := c.message(it.Record)
			if c.hasHadOriginal(it.Record) {
				c.answered(it, nil, time.Time{})
				continue
			} else if bad != nil {
				c.rejected.add(rejection{item: it, problem: bad})
				continue
			} else if earlier, err := c.fateOf(ctx, p, it.Record); err != nil {
				return err
			} else if earlier == failedForGood {
				c.answered(it, nil, time.Time{})
				continue
			} else if earlier == wasRefused && c.old.isReplayed(it.Record) {
				c.rejected.add(rejection{item: it, problem: errWasRefused})
				continue
			} else if err := c.checkRetry(m); err != nil {
				return err
			}
			if err := c.send(it, m, time.Time{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// send hands a record to the client. Its context never ends: the client would drop
// the messages of one that did in any order, and a later one could leave meanwhile.
func (c *consumer) send(it *item, m client.Message, earlySince time.Time) error {
	it.risked.Store(true)
	m.Producer = c.producerOf(it)
	answer := c.underWay.join(m, func(err error) { c.answered(it, err, earlySince) })
	if answer == nil {
		return nil
	}
	done := func(_ client.Ack, err error) { answer(err) }
	err := c.keelhaul.Go(context.Background(), m, done)
	for errors.Is(err, client.ErrBacklog) {
		time.Sleep(10 * time.Millisecond)
		err = c.keelhaul.Go(context.Background(), m, done)
	}
	if err != nil {
		answer(err)
	}
	if _, bad := errors.AsType[*client.Error](err); bad {
		return nil
	}
	return err
}

func (c *consumer) answered(it *item, err error, earlySince time.Time) {
	if err == nil {
		c.status.Records.Inc()
		it.finish()
		return
	}
	problem, _ := errors.AsType[*client.Error](err)
	// A doubt is settled by the next run, unless the id has expired: then nothing can settle it.
	if problem == nil || problem.Code == client.CodeWrongCluster || errors.Is(err, client.ErrUnknown) && problem.Code != client.CodeExpired {
		c.keelhaul.Fail(fmt.Errorf("sending offset %d of partition %d: %w", it.Offset, it.Partition, err))
		return
	}
	if it.risked.Store(errors.Is(err, client.ErrUnknown)); declaresOtherwise(problem) {
		c.keelhaul.Fail(fmt.Errorf("%w on some node, as during a deploy", errNewDeclaration))
		return
	} else if c.offsets.outdated(it) {
		return
	} else if err := c.producerFault(problem); err != nil {
		c.keelhaul.Fail(err)
		return
	}
	c.rejected.add(rejection{it, problem, earlySince})
}

// keepUp commits each second, and reports what holds the source up.
func (c *consumer) keepUp(ctx context.Context) error {
	for job.Sleep(ctx, time.Second) {
		id, err := c.topics(ctx)
		if err == nil && id != c.basis.TopicID {
			return errNewTopic
		} else if err == nil {
			if err = c.offsets.commit(ctx, c.group); err != nil {
				err = fmt.Errorf("committing offsets: %w", err)
			}
		}
		if delay := c.delay(ctx); ctx.Err() == nil {
			c.status.Report("kafka", err)
			c.status.Report("delay", delay)
		}
	}
	return nil
}

// delay says why the oldest record has waited long, if it has. The client retries in silence, so this sends a
// copy that has a deadline. That passes nothing, since all before it in its partition have been answered.
func (c *consumer) delay(ctx context.Context) error {
	var waited time.Duration
	it, _ := c.offsets.oldest()
	if it != nil {
		waited = time.Since(it.batch.fetched)
	}
	if c.status.Behind.Set(waited.Seconds()); waited < patience {
		return nil
	}
	if !it.risked.Load() { // it may be one that is not to be sent
		return fmt.Errorf("offset %d of partition %d waits to be sent, as while the dead letters are read", it.Offset, it.Partition)
	}
	m, bad := c.message(it.Record)
	if m.Ordering, m.Producer = client.AnyOrder, c.producerOf(it); bad != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := c.keelhaul.Send(ctx, m); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("offset %d of partition %d waits for %s/%s: %w", it.Offset, it.Partition, m.Type, m.Key, err)
	}
	return nil
}
