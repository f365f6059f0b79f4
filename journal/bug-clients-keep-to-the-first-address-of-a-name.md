# Clients keep to the first address of a name

`clients_keep_to_the_first_address_of_a_name`. **Open.** It breaks P26 and P78. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** A name had three nodes' addresses, in a fixed order, and the first node was paused. A new client of each kind, and the command, failed after its 25 s. With that node cut off instead, TypeScript failed and Python took 21 s.

**The cause.** A paused node's kernel still accepts connections, so it wins every dial, and no client remembers which address stayed silent. Python and TypeScript ask for the routes only at their 32nd attempt.

**Fixed in part.** Once a URL has been silent or said `minority`, each dial begins at the next address. The Go and Python clients then got through in 2 s or less. Until that failure they keep the resolver's order, which puts unreachable families last.
TypeScript's `trusting` does the same, but the script uses plain HTTP, so that has not been tried on a name with a paused node.

**What is left.** JavaScript's own `fetch` offers no way to choose an address. And the command makes its first request without the Go client, so it still fails beside a paused node.

**Test.** [The tester's script](../test/bugs/real/clients_keep_to_the_first_address_of_a_name/run.py), which is expected to fail, and depends on real time.
