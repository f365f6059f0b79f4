//go:build ignore

// An ordinary Kafka client and administrator. It takes one JSON command a line, and answers each with a line.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

type record struct {
	Key       *string           `json:"key"`
	Value     *string           `json:"value"`
	Headers   map[string]string `json:"headers"`
	Partition int32             `json:"partition"`
	Offset    int64             `json:"offset"`
}

type command struct {
	Do, Topic, Group string
	Partitions       int
	Settings         map[string]*string
	Records          []record
	Offsets          map[int32]int64
}

func bytesOf(s *string) []byte {
	if s == nil {
		return nil
	}
	return []byte(*s)
}

func textOf(b []byte) *string {
	if b == nil {
		return nil
	}
	s := string(b)
	return &s
}

func do(c command) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	k, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.MetadataMinAge(50*time.Millisecond),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.FetchMaxWait(100*time.Millisecond), kgo.UnknownTopicRetries(-1), kgo.DisableClientMetrics())
	if err != nil {
		return nil, err
	}
	defer k.Close()
	admin := kadm.NewClient(k)
	var given kadm.Offsets
	for p, at := range c.Offsets {
		given.Add(kadm.Offset{Topic: c.Topic, Partition: p, At: at, LeaderEpoch: -1})
	}
	listed := func(l kadm.ListedOffsets, err error) (map[int32]int64, error) {
		all := map[int32]int64{}
		for p, o := range l[c.Topic] {
			all[p] = o.Offset
		}
		if err == nil {
			err = l.Error()
		}
		return all, err
	}
	switch c.Do {
	case "ping":
		return nil, k.Ping(ctx)
	case "create":
		_, err := admin.CreateTopic(ctx, int32(c.Partitions), 1, c.Settings, c.Topic)
		return nil, err
	case "delete":
		_, err := admin.DeleteTopic(ctx, c.Topic)
		return nil, err
	case "grow":
		r, err := admin.UpdatePartitions(ctx, c.Partitions, c.Topic)
		if err == nil {
			err = r.Error()
		}
		return nil, err
	case "starts":
		return listed(admin.ListStartOffsets(ctx, c.Topic))
	case "ends":
		return listed(admin.ListEndOffsets(ctx, c.Topic))
	case "drop":
		_, err := admin.DeleteRecords(ctx, given)
		return nil, err
	case "commit":
		return nil, admin.CommitAllOffsets(ctx, c.Group, given)
	case "committed":
		found, _ := admin.FetchOffsets(ctx, c.Group)
		all := map[int32]int64{}
		for p, o := range found[c.Topic] {
			all[p] = o.At
		}
		return all, nil
	case "produce":
		var all []*kgo.Record
		for _, r := range c.Records {
			out := &kgo.Record{Topic: c.Topic, Partition: r.Partition, Key: bytesOf(r.Key), Value: bytesOf(r.Value)}
			for name, value := range r.Headers {
				out.Headers = append(out.Headers, kgo.RecordHeader{Key: name, Value: []byte(value)})
			}
			all = append(all, out)
		}
		return nil, k.ProduceSync(ctx, all...).FirstErr()
	case "read": // all committed records that the topic now has
		starts, _ := listed(admin.ListStartOffsets(ctx, c.Topic))
		left, err := listed(admin.ListCommittedOffsets(ctx, c.Topic))
		for p := range left {
			if left[p] <= starts[p] {
				delete(left, p)
			}
		}
		k.AddConsumeTopics(c.Topic)
		all := []record{}
		for err == nil && len(left) > 0 {
			fetches := k.PollFetches(ctx)
			err = fetches.Err()
			for r := range fetches.RecordsAll() {
				if !r.Attrs.IsControl() {
					got := record{textOf(r.Key), textOf(r.Value), map[string]string{}, r.Partition, r.Offset}
					for _, h := range r.Headers {
						got.Headers[h.Key] = string(h.Value)
					}
					all = append(all, got)
				}
				if r.Offset+1 >= left[r.Partition] {
					delete(left, r.Partition)
				}
			}
		}
		return all, err
	}
	return nil, fmt.Errorf("no command %q", c.Do)
}

func main() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var c command
		if in.Decode(&c) != nil {
			return
		}
		if answer, err := do(c); err != nil {
			out.Encode(map[string]any{"error": err.Error()})
		} else {
			out.Encode(map[string]any{"answer": answer})
		}
	}
}
