package env

import "testing"

func TestSharesOfTheFileLimitLeaveAnEighth(t *testing.T) {
	for limit := FileLimit(256); limit < 1<<21; limit += limit / 7 {
		if used := limit.Store() + 3*limit.Lobby() + 2*limit.Peers() + limit.Clients(); used > int(limit-limit/8) {
			t.Errorf("the shares of %d add up to %d", limit, used)
		}
		if limit.Clients() < 2*limit.Lobby() {
			t.Errorf("with a limit of %d, a lobby of %d could crowd out the %d clients", limit, limit.Lobby(), limit.Clients())
		}
	}
	for limit, want := range map[FileLimit]int{1024: 192, 65536: 36888} {
		if limit.Clients() != want {
			t.Errorf("clients get %d of %d, want %d", limit.Clients(), limit, want)
		}
	}
}
