# A fair `central`, and workloads to compare against it

## The problem

`central` is what we measure our saving against, and it sent an event once for each lane. With rules on
both the caller and the callee, that flattered the filter. The same waste hit `adaptive` at a site that had given up
filtering in two lanes.

## Options

- **One statement that the coordinator deals out to several lanes.** It needs a second kind of push in the site's
  log, in the routing to shards and in every restatement. We did not build it.
- **A reference in the link's encoding** (chosen). The first lane's push is coded in full. Another lane's push of the same
  event in the same beat adds only its key and the columns that are new, and is expanded by the decoder. Sites and
  coordinators do not know of it, and every plan gains. Pushes carry no identity, so the encoder goes by equal times and values. It may take two
  events for one, which costs no accuracy but counts one record too few.

Simulated record bytes and records per 1,000 events under `central`, with 10 sites and 3,000 phones:

| | before | after (c2e23e3) |
| --- | --- | --- |
| the three example rules, in two lanes | 9,170 in 2,004 records | 6,410 in 1,002 |
| twelve rules, then in five lanes | 25,236 in 5,010 | 9,968 in 1,002 |

The console estimates `central` with an encoder of its own. On a running cluster with the example rules it gave
6.2 bytes an event, where the plan really sent 6.6. The estimate leaves out the extra columns of evidence, so it
errs against the filter.

## Workloads that we had not thought of

Our storm had one shape, our phones all called every 15 s, and we ran three rules at most. The generator now has
`waves`, `sparse` and random rulebooks ([how to run them](../docs/lab.md)). They were written before the filter was
changed to suit them. On the filter of that time (dc68004, seed 1):

| | `adaptive` | `central` |
| --- | --- | --- |
| `waves`, 400 sites, the main rule | 253 | 3,759 |
| `sparse`, 400 sites, the main rule | 657 | 5,213 |

Of 100 random rulebooks, 67 cost over 1.1 times their rules alone, the median 1.3 times and the worst 10.9.
`sparse` imitates published findings on mobility, and was not fitted to any real trace.

## Late events

`simulate --late` saves each event some time after its own. On `high_scores` traffic at 12 sites, with events up to an hour late, `adaptive`
cost 1.42 times `central` (336f859). That is the worst that we could reproduce; the workload that once cost 1.9 times was not kept. A site that had given up
filtering still held ceilings for the past, and each late event had one more window of them pulled.
Now such a site answers a pull about the past by sending all that it has of that key, once. On the old filter that gave 1.17. With a ceiling for each rule
and events almost an hour late, it took two runs from 1.14 to 1.10 and from 1.06 to 0.85. These are one seed each, and count the whole run.
