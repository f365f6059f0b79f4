package sink

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// empty writes a tombstone for each actor in the topic, since a new copy says nothing of those that are gone.
func (t *topic) empty(ctx context.Context) error {
	if err := t.readCursors(ctx); err != nil { // another part's may have been written again since the claim
		return err
	} else if err := t.abortAllParts(ctx); err != nil {
		return err
	}
	live, unclaimed, err := t.liveKeys(ctx)
	if err != nil {
		return err
	} else if len(unclaimed) > 0 {
		return fmt.Errorf("the topic %s has actors of %s that name no sink, and that no erasure may reach; "+
			"refill the sink that has those, or list them in this one's types for one refill, or write their tombstones",
			t.name, strings.Join(unclaimed, ", "))
	} else if err := t.dropCursors(ctx); err != nil {
		return err
	}
	var actors, rest []*kgo.Record
	for at := range live {
		actors = append(actors, &kgo.Record{Topic: t.name, Partition: at.partition, Key: []byte(at.key)})
	}
	for key := range t.listed.entries {
		rest = append(rest, t.listed.strike(t.cursorsTopic, key)...)
	}
	for part := range t.had {
		rest = append(rest, &kgo.Record{Topic: t.cursorsTopic, Key: []byte(part)})
	}
	if err := t.commitAll(ctx, actors); err != nil {
		return err
	}
	return t.commitAll(ctx, rest)
}

// dropCursors comes before anything is taken from the topic, so that no part goes on after a refill that was cut short.
// Their types stay until the actors are gone.
func (t *topic) dropCursors(ctx context.Context) error {
	var records []*kgo.Record
	for part := range t.cursors {
		records = append(records, &kgo.Record{
			Topic: t.cursorsTopic, Key: []byte(part), Value: []byte(t.shape.ID.String()),
			Headers: []kgo.RecordHeader{{Key: typesHeader, Value: []byte(t.had[part])}},
		})
	}
	clear(t.cursors)
	return t.commitAll(ctx, records)
}

// abortAllParts ends whatever hangs of the sink's parts, and of those that it had with another number of parts.
func (t *topic) abortAllParts(ctx context.Context) error {
	parts := slices.AppendSeq(slices.Clone(t.parts), maps.Keys(t.had))
	slices.Sort(parts)
	for _, part := range slices.Compact(parts) {
		if err := t.abortPart(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

func (t *topic) abortPart(ctx context.Context, part string) error {
	owner := t
	if part != t.part {
		owner = new(*t)
		owner.part, owner.owner, owner.producer = part, ownerOf(config.Name(t.sink), part), nil
		defer func() {
			if owner.producer != nil {
				owner.producer.Close()
			}
		}()
		if err := owner.takeOver(ctx); err != nil {
			return err
		}
	}
	if len(owner.hanging) == 0 {
		return nil
	} else if err := t.dropCursors(ctx); err != nil {
		return err
	}
	return owner.abortHanging(ctx)
}

func (t *topic) commitAll(ctx context.Context, records []*kgo.Record) error {
	for some := range slices.Chunk(records, api.MaxFeedLimit) {
		if err := t.commit(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// placedKey is a key in one partition. Compaction knows nothing of the others.
type placedKey struct {
	partition int32
	key       string
}

func (p placedKey) actorType() string {
	name, _, _ := strings.Cut(p.key, "/")
	return name
}

// isActor reports whether a record has the form that a sink gives it. Other producers may use the topic too.
func isActor(r *kgo.Record) bool {
	var actor struct{ Type, Key string }
	return json.Unmarshal(r.Value, &actor) == nil && string(r.Key) == actor.Type+"/"+actor.Key
}

// liveKeys are those that compaction would keep, of the sink's types and of any that it was the last to write.
// It also names the types of the actors that no sink is known to have.
func (t *topic) liveKeys(ctx context.Context) (live map[placedKey]struct{}, unclaimed []string, _ error) {
	live, writers, othersTypes := map[placedKey]struct{}{}, map[placedKey]string{}, map[string]bool{}
	err := topics.ReadAll(ctx, t.settings, t.name, func(r *kgo.Record) {
		at, writer := placedKey{r.Partition, string(r.Key)}, topics.Header(r, sinkHeader)
		delete(live, at)
		delete(writers, at)
		switch {
		case r.Value == nil:
		case slices.Contains(t.types, at.actorType()):
			live[at] = struct{}{}
		case writer == t.sink, writer == "" && isActor(r):
			writers[at] = writer
		case writer != "":
			othersTypes[at.actorType()] = true
		}
	})
	// Records that name no sink go with the others of their type: any sink that had taken that over would have begun by emptying it.
	removed := map[string]bool{}
	for _, types := range t.had {
		for name := range strings.FieldsSeq(types) {
			removed[name] = true
		}
	}
	for at, writer := range writers {
		if writer == t.sink {
			removed[at.actorType()] = true
		}
	}
	for at := range writers {
		name := at.actorType()
		if removed[name] {
			live[at] = struct{}{}
		} else if !othersTypes[name] && !slices.Contains(unclaimed, name) {
			unclaimed = append(unclaimed, name)
		}
	}
	slices.Sort(unclaimed)
	return live, unclaimed, err
}
