package process

// threadsFor is the GOMAXPROCS for a process to which Go has given so many of its cores, within the most that its memory allows.
//
// The collector takes a quarter of the processors. From three or six it cannot take whole ones, so it takes them all in
// turns, often at once and for tens of milliseconds. With one thread more it has its own, which the kernel interleaves finely.
// That is not for a container with a quota, which one more thread would use up early.
func threadsFor(given, cores, most int) int {
	if given == cores && (given == 3 || given == 6) {
		given++
	}
	return min(given, most)
}
