package main

// safeguard is one thing that keeps a promise, and how to break it.
type safeguard struct {
	name string

	// The code find gives way to put. It is a [pattern], which must occur once in file. That is
	// a package's folder, so that the code may move, unless only its file tells it from other code.
	// In put, BROKEN stands for a condition that holds only while this safeguard is
	// the one being broken. When it does not, the code must do as before.
	file, find, put string

	// test must fail. It is in the package of file, unless pkg names another.
	pkg, test string

	// The simulator tries seeds from this one on, until the checker finds a
	// promise broken. Any start would do; this one saves time.
	seed uint64
	// rare says that the search takes minutes. It is made only with -all, and must then succeed.
	rare bool
	// unseen is instead why the simulator's clients cannot tell, or too rarely.
	unseen string
}

const soundValues = "none of its actors stores such a value"

const clientManners = "without it answers are late, and not wrong"

const noExpiry = "no run outlasts the retention"

const noAnswerInTime = "it takes the same rounds as \"a reboot is no proof\", and more luck"

const noRollbackAcross = "no simulated round aims at a disk that goes back across a split or a move"

const onlyTrueVouches = "its operator vouches for no old disk"

const noStatus = "the checker does not compare the status with the replicas"

const noAnswerShows = "no answer shows it"

// safeguards has those of every package. Each package's are in a file of_PACKAGE.go.
var safeguards []safeguard

// guard adds a package's safeguards to the list.
func guard(more []safeguard) bool {
	safeguards = append(safeguards, more...)
	return true
}
