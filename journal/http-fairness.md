# Fair shares in the HTTP server

## The problem

The server had a limit on connections and one on buffered bodies, and refused whoever came after a limit was reached. So 2,200 silent
connections without any token kept every sender out for a minute, and so did eight uploads of 4 MiB that never finished.

## Options

The first two were only reasoned about.

- **Shorter deadlines.** The hoarder just comes back sooner, and a slow honest sender is cut off.
- **A quota for each address or source.** Senders behind one gateway share an address, and a client can make up sources.
- **Never refuse the newcomer; evict instead** (08a4bdb). Connections are taken from the token that has most. Memory is taken from
  stalled transfers first, and then from whoever asks for most. Pages shrink when many read at once.
- **The same, and queue the readers** (f155694). This is what we run.

Each harm below was done to all three members of a site, or to all coordinators, or both, with 2,200 connections a node. Meanwhile a
fraud was sent twice a second with the same token from the same address. These are single runs on a busy machine with 1 GB heaps. The
figures are the slowest save and the slowest alert, in milliseconds.

| harm | eviction alone | with queues |
| --- | --- | --- |
| headers that trickle in | 116, 1,060 | not run |
| stalled uploads of 2,200 sources, and of the fraud's own | 594, 893 | not run |
| long polls | 20, 520 | not run |
| readers of pages who never read | **5,199**, 1,086 | 333, 879 |
| event streams from offset 0 that are never read | 29, **2,249** | 46, 945 |
| 2,500 pipelined `/ready` on each connection | **not saved**, **17,811** | 168, 915 |
| 120 senders of large batches with a bad last line | 1,370, 904 | 495, 877 |

Our wrong guess was that bounding memory and the size of pages would be enough. The scarce thing was the server's one thread. Netty runs
queued tasks for up to a second before it looks at sockets again, so a new connection waited many seconds just to be accepted. Now only four reads work at a
time, each connection's next step waits for a pass over the sockets, and batches over 64 KiB are decoded on another thread.

## Details that matter

- Memory is charged as bytes arrive, and not as they are announced, so that a head alone reserves nothing.
- Among equal uploads the newest is evicted. Evicting the oldest would, under honest overload, always drop the one that is nearly done.
- A body that waits to be saved can't be evicted. So a client may hold only as much as remains free, as in the dynamic thresholds of
  shared-memory switches (Choudhury and Hahne, 1998).
- Only one request of a connection is decoded at a time, with at most 64 headers. Otherwise 64 KB of tiny requests take megabytes of heap.

## What is left

Clients that share a token can't be told apart if they invent sources and really keep sending: a large batch then loses to many small ones.
An address is no remedy, as a gateway gives many senders one, and a sender may have many.
A long poll whose connection was evicted is kept until its wait ends.
