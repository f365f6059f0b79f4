# Idle strangers kept a restarted node out

`idle_strangers_keep_a_node_out`.

**Who found it.** One of our testers.

**How it showed.** Someone without a key held 3,000 silent connections to each port for peers, and replaced those that were closed. A restarted node did not get back until they left.

**The cause.** A full lobby gave each guest a second, and so admitted 1,024 a second. A peer waited in the kernel for 2 s, and gives up after 1.2 s.

**The fix.** A guest that has sent nothing has 100 ms, on the API's port too. At the port for peers, one whose address holds over a sixteenth of the lobby has 250 ms.
Others keep their second, so a burst of honest callers still does not close each other's connections. Never to wait at all would let strangers push a peer out before it could answer its challenge.

**Test.** `TestStrangersKeepNoPeerWaitingUntilItGivesUp`.

**Cost.** Strangers who come straight back now make a node accept up to 10,000 connections a second.

**What is left.** Only Linux says whether a connection is silent. Strangers who send some bytes, from sixteen addresses or more, still get the whole second, and can do the same harm. That is open as `many_strangers_keep_a_node_out`, shown on the lobby alone. On the API's port they can from one address, where it delays new connections by seconds.

**The end of that.** The port for peers no longer waits, and strangers do not displace the roster's addresses: see entry 342.
