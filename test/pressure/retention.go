package pressure

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
)

const (
	era = 10 * time.Second
	// Retention is what the cluster must be founded with.
	Retention     = 7 * era
	typeRetention = 2 * era
	// secret is in all that must leave the files. It repeats nothing, so its first copy in a block outlasts compression.
	secret = "Zq7#xW2~Kv9^Jy4|Qm"
)

var patients = actor.Define("patient", actor.ShortenRetention[patient](typeRetention), actor.KeepIDsAfterEnd[patient](Retention),
	actor.On[visit]("visit"), actor.OnAnswer[tested]("tested"))

// A patient keeps no secret in its state, so none outlasts its type's retention.
type patient struct{ Visits int }

type (
	visit struct {
		Secret string
		Does   treatment
	}
	tested struct {
		Secret string
		Junk   []byte
	}
	treatment int
)

const (
	counts treatment = iota
	refuses
	calls
	callsWithLargeSequel
	setsTimer
	erases
)

func (m visit) Apply(t *actor.Turn[patient]) error {
	q := request{Ticket: fmt.Sprint("test ", t.Key(), " ", t.Position())}
	switch t.State.Visits++; m.Does {
	case refuses:
		return errors.New(m.Secret)
	case calls:
		actor.Call(t, bank, q, tested{Secret: m.Secret})
	case callsWithLargeSequel:
		actor.Call(t, bank, q, tested{m.Secret, junk(t.Position(), 8<<10)})
	case setsTimer:
		t.SetTimer(q.Ticket, time.Second, visit{Secret: m.Secret})
	case erases:
		t.Erase()
	}
	return nil
}

func (tested) Resume(*actor.Turn[patient], receipt, error) error { return nil }

// Visit is a message whose body must expire.
type Visit struct {
	key actor.Key[patient]
	id  string
	visit
}

// deliver returns the reason of a refusal, which is no error.
func (l *Load) deliver(ctx context.Context, v Visit) (reason string, err error) {
	_, err = send(ctx, l, v.id, v.key, v.visit)
	if e, ok := errors.AsType[*client.Error](err); ok && e.Code == client.CodeRefused && v.Does == refuses {
		return e.Detail, nil
	} else if err == nil && v.Does == refuses {
		err = fmt.Errorf("%s to %s was not refused", v.id, v.key)
	}
	return "", err
}

// Confide sends secrets to a type with a short retention until ctx ends, and checks that none goes early.
func (l *Load) Confide(ctx context.Context) ([]Visit, error) {
	const workers = 6
	var visits [workers][]Visit
	err := l.repeat(ctx, workers, time.Second, func(ctx context.Context, worker int, id string) error {
		key, began := actor.Key[patient](id), time.Now()
		story := []Visit{{key, "first", visit{secret, treatment(l.rand.IntN(int(erases)))}}}
		if l.rand.IntN(4) == 0 {
			story = append(story, Visit{key, "last", visit{secret, erases}})
		}
		for _, v := range story {
			if _, err := l.deliver(ctx, v); err != nil {
				return err
			}
		}
		if visits[worker] = append(visits[worker], story...); len(story) > 1 {
			return nil
		}
		time.Sleep(l.upTo(typeRetention))
		shown, err := l.showsSecret(ctx, key)
		if age := time.Since(began); err == nil && age < typeRetention {
			l.check(keptLong, shown, "the body of %s was gone after %v", key, age)
		}
		return err
	})
	return slices.Concat(visits[:]...), err
}

func (l *Load) showsSecret(ctx context.Context, key actor.Key[patient]) (bool, error) {
	for turn, err := range client.History(ctx, l.client, key, 1) {
		if err != nil {
			return false, err
		}
		if text, err := json.Marshal(turn); err != nil || bytes.Contains(text, []byte(secret)) {
			return true, err
		}
	}
	return false, nil
}

// Outlast checks that an outage does not count towards a retention. That is to stop all nodes for so long, and then to resume them.
func (l *Load) Outlast(outage func(time.Duration)) error {
	const (
		length  = typeRetention + 3*era
		counted = 5 * time.Second // for as long as a lease holds
	)
	ctx, cancel := context.WithTimeout(context.Background(), length+settleWithin)
	defer cancel()
	key := func(i int) actor.Key[patient] { return actor.Key[patient](fmt.Sprint("sleeper ", i)) }
	began := time.Now()
	if err := together(8, func(i int) error { return client.Send(ctx, l.client, "only", key(i), visit{Secret: secret}) }); err != nil {
		return err
	}
	outage(length)
	time.Sleep(era)
	return together(8, func(i int) error {
		shown, err := l.showsSecret(ctx, key(i))
		if served := time.Since(began) - length + counted; err == nil && served < typeRetention {
			l.check(keptLong, shown, "the body of %s was gone after an outage, and at most %v of service", key(i), served)
		}
		return err
	})
}

// AwaitExpiry waits out the type's retention, and checks that no answer has a secret. The cluster must be whole.
func (l *Load) AwaitExpiry(visits []Visit) error {
	time.Sleep(typeRetention + 2*era)
	ctx, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	for i, v := range visits {
		shown, err := l.showsSecret(ctx, v.key)
		// The id of an actor that has been erased may be forgotten by now, and its repeat would be new.
		var reason string
		if erased := i+1 < len(visits) && visits[i+1].key == v.key; err == nil && v.Does == refuses && !erased {
			reason, err = l.deliver(ctx, v)
		}
		if err != nil {
			return err
		}
		l.check(expired, !shown && !strings.Contains(reason, secret), "%s has its secret in its history (%v), or in the reason %q", v.key, shown, reason)
	}
	return nil
}

// Inspect checks a file of a disk that has been purged since [Load.AwaitExpiry].
func (l *Load) Inspect(name string, contents []byte) {
	l.check(purged, !bytes.Contains(contents, []byte(secret)), "%s still has a secret", name)
}

// RepeatErasures has the erased actors come back, and repeats their erasures. It is for when [Retention] has passed.
func (l *Load) RepeatErasures(visits []Visit) error {
	ctx, cancel := context.WithTimeout(context.Background(), settleWithin)
	defer cancel()
	for _, v := range visits {
		if v.Does != erases {
			continue
		}
		_, errBack := l.deliver(ctx, Visit{v.key, "back", visit{Does: counts}})
		_, errRepeat := l.deliver(ctx, v)
		p, err := client.Read(ctx, l.client, v.key)
		if err := errors.Join(errBack, errRepeat, err); err != nil {
			return err
		}
		l.check(erasesOnce, p.Visits == 1, "%s came back once, and after a repeat of its erasure has %d visits", v.key, p.Visits)
	}
	return nil
}
