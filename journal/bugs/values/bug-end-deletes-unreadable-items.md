# `End` deleted items whose shape hid what was new in them

**Who found it.** One of our testers.

**How it showed.** One kind of a tagged union gained a field. An old host ended an actor with 1,200 items, of which the last had it.

**The cause.** Beyond 1,000 items [`End` goes by shapes](bug-end-refuses-readable-items.md), and a shape stops at an interface. Nor did it have the sizes of numbers and arrays, or the kinds of keys.

**The fix.** An interface under a marshaler is always a doubt, so all such items are read. Shapes have those sizes and kinds.

**Test.** `TestBugEndDeletesUnreadableItems`.

**Cost.** `End` reads every item of a collection of unions, within the handler's time limit. A shape takes a byte more for each number, list and map.

**What was left,** a change in a marshaler alone and items without a stamp, [has been fixed since](bug-end-deletes-unjudged-items.md).
