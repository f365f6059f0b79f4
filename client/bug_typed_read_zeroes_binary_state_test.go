package client_test

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// purse is saved in a binary form, and shown as JSON that it cannot read.
type purse struct{ cents int }

func init() { actor.ByMethods[purse]("cents") }

func (p purse) MarshalBinary() ([]byte, error) { return []byte(strconv.Itoa(p.cents)), nil }
func (p purse) MarshalJSON() ([]byte, error) {
	if p.cents == 0 {
		return []byte(`{}`), nil
	}
	return []byte(`{"cents":` + strconv.Itoa(p.cents) + `}`), nil
}

func (p *purse) UnmarshalBinary(data []byte) (err error) {
	p.cents, err = strconv.Atoi(string(data))
	return err
}

type deposit struct{ Cents int }

func (m deposit) Apply(t *actor.Turn[purse]) error {
	t.State.cents += m.Cents
	return nil
}

func TestBugTypedReadZeroesBinaryState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		purses := actor.Define("purse", actor.On[deposit]("deposit"))
		cluster := standin.Start(t, purses)
		c, err := client.New(client.Config{URLs: cluster.URLs, Dial: cluster.Dial, Types: []actor.Definition{purses}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if err := client.Send(t.Context(), c, "1", actor.Key[purse]("a"), deposit{900}); err != nil {
			t.Fatal(err)
		}
		if got, err := client.Read(t.Context(), c, actor.Key[purse]("a")); err == nil && got.cents != 900 {
			t.Errorf("it read %d cents of 900, with no error", got.cents)
		}
	})
}
