package calls_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// In each of these an unnamed call would get another key when its lost turn is taken again.
func TestNamedCallIsPaidOnceThroughLostTurns(t *testing.T) {
	stranger := func(name string) order { return order{Name: name, Global: true, Cents: 450, ByStranger: true} }
	late := func(o order) order { o.After = time.Second; return o }
	for name, o := range map[string]order{
		"its request differs, as by a deploy": {Name: "invoice", Cents: 900, Stamped: true},
		"its timer's name is made up":         late(order{Name: "invoice", Cents: 900}),
		"its actor's key is made up":          {Name: "invoice", Global: true, Cents: 900, ByStranger: true},
		"two such actors call":                {Also: []order{stranger("first"), stranger("second")}},
		"one calls beside a timer":            {Also: []order{late(stranger("first")), late(order{Name: "second", Cents: 450})}},
	} {
		t.Run(name, func(t *testing.T) {
			afterEachLoss(t, func(s *shop, mark loss) {
				lose := mark(s)
				s.order("1", o)
				time.Sleep(5 * time.Second)
				s.wantTaken(900)
				lose()
				s.order("1", o)
				s.release()
				s.wantTaken(900)
				if _, attempts := s.books(); len(attempts) != 2*max(len(o.Also), 1) {
					s.t.Errorf("the bank has had %d requests", len(attempts))
				}
			})
		})
	}
}

func TestNamedCallIsPaidOnceThroughARecoveryAndThenARestore(t *testing.T) {
	inShop(t, func(s *shop) {
		first, second := order{Name: "first", Cents: 1, After: time.Second}, order{Name: "second", Cents: 10, After: time.Second}
		restore := byRestore(s)
		recover := byRecovery(s)
		s.order("1", order{Also: []order{first, second}})
		recover()
		s.order("2", second)
		s.release()
		restore()
		s.order("1", order{Also: []order{first, second}})
		s.release()
		s.wantTaken(11)
		if _, attempts := s.books(); len(attempts) < 3 {
			s.t.Errorf("the bank has had %d requests", len(attempts))
		}
	})
}

func TestLostCallKeepsItsKeyToItself(t *testing.T) {
	afterEachLoss(t, func(s *shop, mark loss) {
		dun := order{Also: []order{{Name: "deposit", Cents: 10, Excusable: true}, {Name: "rent", Cents: 10, After: time.Minute}}}
		lose := mark(s)
		s.order("1", dun)
		lose()
		s.send("till/a/excuse", "2", excuse{})
		s.order("1", dun)
		s.release()
		time.Sleep(2 * time.Minute)
		s.wantTaken(20)
	})
}

func TestLaterBeatsAreNotTakenForLostOnes(t *testing.T) {
	inShop(t, func(s *shop) {
		lose := byRestore(s)
		s.order("1", order{Every: time.Minute})
		time.Sleep(3 * time.Minute)
		lose()
		s.release()
		s.order("1", order{Every: time.Minute})
		time.Sleep(3 * time.Minute)
		s.wantTaken(6)
	})
}

func TestRepeatingTimerCountsTheBeatsOfAnOutage(t *testing.T) {
	inShop(t, func(s *shop) {
		s.order("1", order{Every: time.Minute})
		s.restartAll(10 * time.Minute)
		s.wantTaken(10)
		time.Sleep(time.Minute)
		s.wantTaken(11)
		s.wantEndings("paid 10", "paid 1")
	})
}

// The lost debits were of 500 and 300. Whatever the account asks for the second time, it pays and books what it was charged.
func TestSettlingIsRightInAnyOrderAfterLostTurns(t *testing.T) {
	for _, again := range []string{"5s3s", "53ss", "s53s", "3s5s", "35", "532s"} {
		t.Run(again, func(t *testing.T) {
			afterEachLoss(t, func(s *shop, mark loss) {
				settles := 0
				play := func(steps string) {
					for _, step := range steps {
						if step != 's' {
							s.send("shipment/1/customs_fee", string(step), map[string]any{"account": "acme", "cents": 100 * (step - '0')})
						} else {
							settles++
							s.send("account/acme/settle", string(rune('a'+settles)), freight.Settle{})
						}
					}
				}
				lose := mark(s)
				play("5s3s")
				s.wantTaken(800)
				lose()
				settles = 0
				play(again)
				s.release()
				play("1sss")
				account := get[struct{ State freight.Account }](s, "/v1/actors/account/acme").State
				if s.wantTaken(int(account.ChargedCents)); account.ChargedCents < 900 || account.SettledCents != account.ChargedCents || account.SettlingCents != 0 {
					s.t.Errorf("the account is %+v", account)
				}
			})
		})
	}
}

func TestOneNameIsOneCall(t *testing.T) {
	invoice := order{Name: "invoice", Cents: 1}
	for name, story := range map[string]func(*shop){
		"twice in a turn": func(s *shop) {
			s.be(slow)
			s.order("1", order{Also: []order{invoice, invoice}})
			time.Sleep(5 * time.Second)
			s.wantEndings("name used", "paid 1")
		},
		"while it is pending": func(s *shop) {
			s.be(slow)
			s.order("1", invoice)
			s.order("2", invoice)
			time.Sleep(5 * time.Second)
			s.wantEndings("name used", "paid 1")
		},
		"after a reply and a restart": func(s *shop) {
			s.order("1", invoice)
			s.restartAll(0)
			s.order("2", invoice)
			s.wantEndings("paid 1", "name used")
		},
		"after a refusal": func(s *shop) {
			s.be(declining)
			s.order("1", invoice)
			s.order("2", invoice)
			s.wantEndings("refused: declined", "name used")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inShop(t, func(s *shop) {
				story(s)
				if _, attempts := s.books(); len(attempts) != 1 {
					s.t.Errorf("the bank has had %d requests", len(attempts))
				}
			})
		})
	}
}

func TestUnansweredCallLeavesItsNameFree(t *testing.T) {
	inShop(t, func(s *shop) {
		once := order{Name: "invoice", Cents: 1, Retry: retryOnce}
		s.be(unreachable)
		s.order("1", once)
		s.be(forgetful)
		s.order("2", once)
		s.be(unreachable)
		s.order("3", once) // the doubt stays with the key
		s.wantEndings("gave up", "gave up, in doubt", "gave up, in doubt")

		once.AskAgain = true
		s.order("4", once)
		s.be(sound)
		time.Sleep(10 * time.Second)
		s.order("5", once)
		s.wantEndings("gave up", "gave up, in doubt", "gave up, in doubt", "gave up, in doubt", "paid 1", "name used")
		s.wantTaken(1)
	})
}

func TestNameIsItsActorsOwnUnlessGlobal(t *testing.T) {
	inShop(t, func(s *shop) {
		for _, key := range []string{"a", "b"} {
			s.send("till/"+key+"/order", "1", order{Also: []order{{Name: "settle/1", Cents: 1}, {Name: "settle/1", Global: true, Cents: 10}}})
		}
		s.wantTaken(12)
	})
}

func TestBadNameRefusesItsMessage(t *testing.T) {
	inShop(t, func(s *shop) {
		s.want(http.StatusUnprocessableEntity, "/v1/actors/till/a/order", "1", order{Name: string(make([]byte, 257)), Cents: 1})
		s.wantTaken(0)
	})
}
