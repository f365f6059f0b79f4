# Finding a row's place in the memtable

## The problem

The memtable took 4.7 µs an event on each replica of [a deep store](265-heads-in-the-sorted-runs.md), and the search among a part's fences was 40% of that. Leaves and rows were fetched side by side, but that search was one cache miss after another.
A fence has eight bytes of its key, which tell little but the slice. A node of a large cluster has few slices, so there most steps also had to fetch the key.

## The steps

`BenchmarkEvent`, ns for an event's three rows, in three alternating runs on a busy machine:

| | All slices, 32 events a batch | A twelfth of them, 4 a batch |
| --- | --- | --- |
| As it was | 1,958, 1,930, 2,088 | 2,281, 1,830, 2,380 |
| A table says where each slice's fences begin, and a batch's searches go in step | 1,761, 1,573, 1,437 | 1,674, 1,886, 1,579 |
| A leaf is searched with conditional moves, and not jumps | **1,366, 1,505, 1,221** | **1,321, 1,531, 1,247** |

We had taken the leaf's search for more cache misses. It was wrong predictions, at some 120 ns a row.

What is left is two misses for a row and the copy into fresh memory, against [a roofline](222-a-memtable-that-keeps-each-row-once.md) of about 1 µs for three.

## Not built

History and receipts could be appended unsorted, and sorted at the flush. But watchers read history in order at every turn, and a sort costs nearly what the search now does.
