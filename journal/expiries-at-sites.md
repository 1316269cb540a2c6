# Entries came back from the sites as lasting

Coordinators that have lost their disks take a list back from the sites. A site kept at most 100,000 expiries, in its heap, and had been sent those from before level 12 only if they fit one update. Any other entry came back for good, and an exemption with it.

| option | what decided |
| --- | --- |
| Refuse the 100,001st expiry | A program that bars numbers for a month reaches that at three a minute. |
| Keep all in the heap | At 128 bytes each, the longest list would take 2.5 GB. |
| Edit every such entry anew, so that the feed carries it | That changes the entries' dates, by which uploads and restores order them. |
| **Keep them on the pages with the list's last copy, and let a site say which it lacks** | The heap has only those that have changed since that copy, which is due after 20,000. |

A site's holding names the entry after which it may lack expiries, and the gateway sends the next 128. That replaces the single update for old expiries.

All members must know the same, since a cut-off site stops using expired entries by itself. The random test of replays showed that they did not: a member that had been sent all expiries kept that mark across an upload, and one that replayed from that upload never had it.
So the mark now starts anew wherever a replay can begin, at an upload and at a copy.

A cut-off site still leaves expiry to the coordinators if a list has over 100,000, as the entries that it leaves out lie in its heap.
