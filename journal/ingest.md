# Reading batches

A site must save 150,000 events a second on a core, and must refuse every bad batch with its line and
reason. The question was whether that needs hand-written parsers.

It doesn't. The first version, on FastCSV and Jackson's streaming parser, was fast enough, so no other
was built. Decoding alone, of calls with five columns and a time, measured in events for each second
of one thread's CPU time (warm, one run, commit 688bb83; the thread's time leaves out garbage collection):

| events in a batch | CSV | NDJSON |
| --- | --- | --- |
| 50 | 3.0 million | 1.6 million |
| 1,000 | 2.8 million | 1.3 million |

At the target rate that is 5 to 12% of a core. So one thread reads sockets, decodes and encodes, and
its state needs no locks. The cost is that a batch of the largest size holds other clients up for some
tens of milliseconds.

The libraries are more lenient than we can be, so a few checks are ours. The body is decoded as strict
UTF-8 first, because a replacement character would merge keys that differ. For the same reason an
escaped half of a surrogate pair is refused. Whole numbers must be ASCII digits, where Java takes those
of any script, and a probability may not be `NaN`, hexadecimal or `0.5d`.

Jazzer ran for 10 minutes on each decoder at that commit: 14.7 million inputs for CSV and 10.1 million
for NDJSON, each starting from one valid batch. It found nothing. To repeat it:

    JAZZER_FUZZ=1 mvn -pl node -am test -Dtest='BatchFuzzTest#csv' -Dsurefire.failIfNoSpecifiedTests=false
