# The Go client dialled only a name's dead address

`go_client_dials_only_the_dead_address`.

**Who found it.** One of our testers.

**How it showed.** A name had three addresses, and the first dropped packets. A new client got nothing through in 45 s.

**The cause.** `net.Dialer` tries addresses in order, and gives the first all of a time-out as short as ours.

**The fix.** The client resolves the name, begins the next address after 200 ms at most, and keeps the first connection.

**Test.** `TestANameIsReachedPastItsDeadAddresses`.

**Cost.** Over a long distance, a name with several addresses costs spare connections, which are closed at once.
