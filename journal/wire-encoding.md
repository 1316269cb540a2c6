# The encoding of links

## The problem

Bytes between sites are the figure that Insitu is judged by, and two very different loads share
one format. Under `central`, a site sends 2,500 events in each message. Under `adaptive`, a small
site sends one claim every 15 seconds or so, alone in its message, and a few hundred in all. The
first is our yardstick, so it must not be wasteful. The second is the product.

## What we measured

The traffic is generated (`SiteTraffic`, in the tests): made-up reports with the benchmark's
distributions, not the output of running sites. The table gives bytes per record, over the messages
that have records, on a new link, so learning is included. Framing and TLS are not.

| load | varints | columns | columns, Deflate | columns, zstd | range coder |
| --- | --- | --- | --- | --- | --- |
| 2,500 events a beat, 75,000 phones among 30 million numbers | 29.63 | 6.29 | 4.88 | 4.80 | **4.53** |
| 2 events a beat, 50 phones | 30.14 | 6.23 | 6.59 | | **3.56** |
| answers to pulls, 40 events each | 29.43 | 6.25 | 4.50 | | **3.61** |
| lone claims, any of 20,000 numbers | 16.99 | **3.00** | 4.98 | | 3.04 |
| lone claims, 50 phones that recur | 16.99 | 3.00 | 4.19 | | **2.04** |
| lone claims, any of 30 million | 16.96 | 4.84 | 6.74 | | **4.09** |
| 5 claims a beat, any of 30 million | 16.20 | 4.42 | 4.38 | | **3.14** |
| 50 claims a beat, any of 30 million | 16.02 | 3.95 | 3.22 | | **2.62** |
| 5 claims a beat, four numbering plans | 16.20 | 5.72 | 4.71 | | **2.91** |
| 5 claims a beat, 64-bit ids in hexadecimal | 27.20 | 18.00 | 14.25 | | **8.21** |

- *Varints* is `Plain`, the stateless form in a site's log.
- *Columns* sorts by key and writes differences as varints. It is a sketch that flatters itself: it
  knows this traffic's layout and prefix, can't be decoded, and leaves out the report's header, all
  counts, kinds, lanes and levels, and some signs. A real format would be larger.
- *Deflate* is level 9 with one stream for the link. *zstd* is level 19 on each column alone, which
  makes sense only in bulk.
- The *range coder* column is whole messages as `LinkEncoder` makes them.

The losers are `EncodingComparison` in commit 9f5f3b9.

## What we chose

An adaptive binary range coder with a small model for each field. In bulk it beats the general
compressors by only 6 or 7%. What decided it is the small message, where Deflate adds bytes: a block
costs more than a claim. A lone claim among 20,000 numbers holds 14.3 bits of key and 5 bits for
which beat it came in, and takes 3 bytes. An empty beat takes one byte.

- A batch is sorted by lane and key, and a number is coded as the gap from the one before. That
  saves the bits that would have told the order: about 10 a record in a batch of 2,500.
- The first number seen of each block becomes its anchor, so a numbering plan is learned and needs
  no configuration. Other texts are spelled with learned letter frequencies.
- The last 512 keys are remembered, and cost only their rank.
- Odds are the mean of all answers so far, up to the last 255 or so, and so are learned in a few
  records. A snapshot gets odds of its own, so that it doesn't spoil the stream's.
- The format is written once. Each model's `code` takes a value and returns one; the decoder passes
  blanks. There is no second copy to drift.

The alert log's entries stay in varints (`CommandCodec`). Each must be readable alone, and they are
rare, so we did not measure anything denser.

## What counts as a record's bytes

The coder knows its position to a fraction of a bit. A batch that has records charges them its size,
lanes, kinds, keys and fields, less the fields of statements that have no key. That is rounded up to
whole bytes for each message, which adds half a byte on average to a lone claim. The message's kind,
the report's numbers and a relay's addresses are upkeep.

## Costs and misses

- **Speed.** We aimed at a million events a second a core. On a busy shared machine, at the best of
  ten rounds, decoding reached 1.25 million and encoding 0.9 million: a miss. With all loads run
  first in the same JVM, encoding fell to between 0.45 and 0.65 million. One event is about 66
  binary decisions. Parsing each key once for the sort raised encoding from about 0.63 to about 0.7
  of decoding's speed. We guessed that plain branches would beat masks, since most decisions are
  predictable. They were level or up to 14% slower.
- **Memory.** A decoder takes 155 bytes before its first message, 9 KB after empty beats, and 37 KB
  after 300 claims, their keys included.
- **`central` could be cheaper still.** A dictionary of all of a site's 75,000 phones would cut a
  key from about 15 bits to about 6 once it is full, so an event to about 3.4 bytes. This is
  reasoned from the entropy, not built. It would take 600 KB or more at each end of every link, and
  be lost on each reconnection.

## Hostile bytes

A likely decision costs almost nothing, so a few bytes can stand for a great deal. The size of a
frame therefore bounds nothing useful, and the caps are on what is decoded: 65,536 statements, a
million chars in a text, and a budget for all items and chars of a message. The encoder keeps the
same account, so it never sends what its peer would refuse. A certified peer can still buy much work
with a small frame; the caps bound it for each message, not for each second.

One of our tests expected a truncated frame to be refused, and failed. The expectation was wrong: a
code with no redundancy reads most bytes as some message. Integrity is left to TLS.

Jazzer ran for 10 minutes on each decoder, with 2.5 million inputs for links and 29 million for
commands, and found nothing. Its seeds, and those seeds with a bit flipped, run in every build.
