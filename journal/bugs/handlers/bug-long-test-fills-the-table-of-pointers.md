# A long test could crash the seeded runtime

`long_test_fills_the_table_of_pointers`.

**Who found it.** A test: `TestSeedsThatOnceFailed`, when its list grew from 19 seeds to 26.

**How it showed.** "The seeded runtime has hashed too many pointers", in the 22nd seed. So the 19 had little to spare.

**The cause.** That runtime numbers each address that a map hashes, so that the map's order repeats. The table has two million places, and a test that plays many clusters in one process used them up.

**The fix.** Once the table is three quarters full and the collector has run, new addresses are hashed as they are. After a collection the course does not repeat in any case. The simulator's own runs never collect, and are as before.

**Test.** `TestSeedsThatOnceFailed`, under `make test`.

**Cost.** None to the product.
