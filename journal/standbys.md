# What a standby needs

This design has been replaced by [recovery from an empty start](recovery-from-empty.md), which keeps no standby warm.

## The problem

At 1ecc7e8 every site sent its reports to two locations. The copy was nearly half of all record bytes, it doubled the coordinators' heap, and a new
standby had to fetch everything. Yet the sites already hold all of it. A key that has been ruled out needs no attention until a site speaks of it again.

## Options

All three were built and simulated on the main rule, with 50 sites and 30,000 phones, on two seeds. The figures are record bytes per 1,000 events
in minutes 15 to 25. Then we killed the active coordinator. In the five runs that we compared, the three gave the same number of alerts.

| traffic | no standby | directory (kept) | hot copy (041487f) |
| --- | --- | --- | --- |
| `ordinary` | 23 and 25 | 42 and 44 | 414 and 431 |
| `storm` | 183 and 187 | 209 and 213 | 2,805 and 2,882 |
| `waves` | 152 and 182 | 178 and 208 | 2,848 and 3,644 |
| the minute of the takeover, `ordinary` | 1,996 and 2,046 | 1,073 and 1,097 | 6,242 and 6,344 |
| the minute of the takeover, `storm` | 4,538 and 4,790 | 2,592 and 2,643 | 13,826 and 13,862 |

- **A hot copy, fed by the owner.** The owner sends each key that has changed. It loses by far, partly because it sends a key's whole packed state and not the change.
  Sending the statements would at best cost what the sites' own reports do, which is twice the first column. We kept this design within a location, where bytes are free,
  so that the common failure of one machine needs no fetches.
- **A directory.** The owner says only which sites have spoken of which key, by a fingerprint that is three bits longer than the number of entries needs. That is about
  3.6 bytes, once. A storm adds little, as its keys and sites repeat.
- **No standby.** This is the cheapest until a location fails. Then every site must restate every key before there is any verdict. At full size that is some 75,000 keys
  a site, and several seconds of a 1 Mbit/s line, so the 2 s are lost. It is what the `central` plan does, and what happens when all coordinators restart. This variant was a switch in a working tree.

## What is still poor

- **On an ordinary day the directory is almost half of the record bytes.** An entry costs nearly as much as the claim that it points to. We would next leave out keys whose only statement is
  a first claim, and have the sites restate those in the background. But a match that is made of such claims would be late during that time.
- **The minute after a takeover costs twelve times the storm's bytes in this simulation.** The successor lists its whole directory for the next standby, and fetches each key of the storm once.
  Both are paced by a fixed least rate, so at this small size they are over within the minute, and at full size they are spread over five.
- A successor that has only a directory must ask for all keys when an allowance rises or a rule joins. One of the six runs did so, which cost 2,100 bytes per 1,000 events for a minute.

## Wrong guesses

We expected to need no directory at all, by asking every site about a key when it is next mentioned. At full size, 10,000 keys a second are mentioned, and there are 400 sites to ask.

We also expected the owner to need the whole hour of pushed events, for late ones. It now keeps one window, packed into bytes, and a late event fetches the rest.
