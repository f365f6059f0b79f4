# A long integer ended Python's watches

`long_integer_ends_python_watches`

**Who found it.** One of our testers.

**How it showed.** One turn with an integer of 5,000 digits made `history` and `watch` raise `ValueError` whenever they came to it.

**The cause.** Python's `int` refuses a text of over 4,300 digits, since to read one takes quadratic time.

**The fix.** Such an integer comes as an exact `Decimal`, in turns, states and replies. That is quick to read, and can be printed.

**Test.** `test_a_long_integer_is_read`.

**Cost.** A document that has one is parsed twice.
