# Clients keep to the first address of a name

`clients_keep_to_the_first_address_of_a_name`. **Fixed.** It broke P26 and P78. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** A name had three nodes' addresses, in a fixed order, and the first node was paused. A new client of each kind, and the command, failed after its 25 s. With that node cut off instead, TypeScript failed and Python took 21 s.

**The cause.** A paused node's kernel still accepts connections, so it wins every dial, and no client remembers which address stayed silent. Python and TypeScript ask for the routes only at their 32nd attempt.

**Fixed in part.** Once a URL has been silent or said `minority`, each dial begins at the next address. The Go and Python clients then got through in 2 s or less. Until that failure they keep the resolver's order, which puts unreachable families last.
TypeScript's `trusting` does the same, but the script uses plain HTTP, so that has not been tried on a name with a paused node.

**What was left.** JavaScript's own `fetch` offers no way to choose an address. And the command makes its first request without the Go client, so it still failed beside a paused node.

**The rest of the fix.** The command tries a name once for each of its addresses. Under Node.js, a name of several addresses that has failed passes from the global `fetch` to the connections that `trusting` uses, and back if those fail.
To use those always would have been simpler, but would pass by a proxy or a mock that the program has set on `fetch`. A browser still cannot choose.

**Test.** `TestEveryClientGetsPastTheFirstAddressOfAName` plays [the tester's script](../../../test/clients/onename/run.py). All four get through in 2 s or less.
