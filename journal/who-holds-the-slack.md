# Who holds the slack

## The problem

A hit needs a weight of 1. The textbook filter gives each of N sites 1/N of it. At 400 sites that is
under 5 s of expected premium talk in ten minutes, which most phones pass at home, and each pass is a
pull from every site. Our `even` plan shows it: 44 record bytes per 1,000 events at 4 sites, and 1,866
at 400, where sending everything costs 3,678. It is cheaper than the textbook's because it rules out
windows with the same sharp bound as `adaptive` does.

All figures here are simulated record bytes per 1,000 events for the main rule, the standby's copy
included. Unless said otherwise they are for 400 sites, 20,000 phones and 180 minutes. Commit 095a7a4
has every losing variant behind a system property; each run gave the same number of alerts.

## The design

The first sketch had coordinators deal out ceilings, which has two traps. One site's ceiling may rise
only after another's cut is confirmed, and a late event must be held against the ceiling of its own
time. We removed the first by making **each site the only author of its ceilings**. It raises them
when it likes and says so. A coordinator only asks, and checks its bound again whenever it hears
anything. The second went away by making every ceiling a step function of event time. Watching a key,
dealing slack and resting a hot key then became one statement with different levels.

## Allowance, or claims only

| variant | first 10 minutes | last hour | whole run |
| --- | --- | --- | --- |
| allowance first, given up by measured cost | 174 | 28.5 | 54.3 |
| claims only, from the start | 209 | 28.2 | 47.0 |

We had expected the allowance to win on a quiet day. It does spare some claims, but with it every pull
goes to all 400 sites, and that costs two frames a site besides the records. A few frauds are enough
for every site to give it up, and the claims that it had spared are then made in one burst. The
variant that never gives it up had not finished in twice the time of the others, and we stopped it.

So a site now starts with the allowance only if that holds at least 1/128 of the heaviest event. This
is so for the main rule at a few dozen sites, and for a rule that counts thousands of callers at any
size. From there `Tactics` goes by measured cost, in both directions.

## How large a first claim

| first claim | first 10 minutes | last hour |
| --- | --- | --- |
| 1/4 | 167 | 29.3 |
| **1/8** | 174 | 28.5 |
| 1/16 | 197 | 42.3 |
| 1/32 | 240 | 70.3 |

Small claims overflow and push events. Large ones crowd each other out for a commuter. The optimum is
flat enough between 1/4 and 1/8 that we did not make it adaptive.

Travellers leave claims behind. Asking old claimants to release them, lazily and before the sum
forces a pull, gives 28.5 and 6.7 records per 1,000 events. Without it: 43.6 and 14.5.

## Storms: watch, or deal the slack

A storm phone sits at 0.75, so its known calls alone nearly make a hit. The plain answer is to watch it.
The better one is to ask how much unseen weight would close the gap, and have its sites stay under
that. The bound is the concave envelope of the known events' distribution; see `docs/rules.md`.

| variant | ordinary, first 10 minutes | storm, last hour |
| --- | --- | --- |
| watch on any doubt | 345 | 545 |
| lower the ceilings, hold 18 windows | 174 | 288 |
| the same, hold 6 | 174 | 272 |
| **the same, hold 1** | 174 | 249 |

We guessed that long hysteresis was the cure for flapping, and held limits for six windows. But a limit
only ever falls, so each dip in the slack kept the ceiling low for an hour. One window is better. The
margin below the highest level that would do hardly matters: 267, 268, 272 and 271 for 0, 1, 2 and 4
levels. We keep 1.

## Sharing a lane

Rules in a lane no longer share one weight: see [whole rulebooks](whole-rulebooks.md).

| all three example rules | first 10 minutes | last hour |
| --- | --- | --- |
| a lane for each rule | 235 | 41.5 |
| **rules with the same key share one** | 181 | 36.4 |
| the same, weighing only the filter in use | 177 | 34.4 |

We pay 2 bytes to let the filters that are not in use add 1/32 of their weight. The reason is a storm,
where a pattern's pushed step is already there and only a bound on the other steps can spare watching.
That gain is reasoned: the storm runs of this comparison did not finish in time.

## When nothing filters

Each site compares what it says with what pushing everything would cost, and gives up filtering for
half an hour or more once it has overspent. The worst ratio to `central`, since the start and after the
first window, on traffic made to defeat it:

| traffic | sites, phones | ratio |
| --- | --- | --- |
| a whole crowd moves at once | 100, 5,000 | 0.07 |
| every phone roams | 100, 5,000 | 0.20 |
| every score is high | 40, 150 | 0.51 |
| a flood of heavy keys, each seen once | 100, 5,000 | 0.97 |
| evidence spread thinly over all sites | 40, 150 | 1.14 |

The thin case is small because the reference takes hours on a large one.

Giving up was the part that went wrong most. Three times it was triggered by nothing: a change of mode
wiped the savings just before the change's own burst of claims; the savings were capped so low that one
pull of one busy phone overdrew a small site; and a new leader took its first second for the trend. In
each case the alerts stayed right and only the bytes showed it. A fixed leeway that cured the second
then cost tiny sites 1.25 times `central` on thin traffic, so it is now proportional.

## Which step of a pattern to push

Sites weigh a sample under every step, and a coordinator starts a new lane if another is much lighter.
At first it judged each rule alone, and in a storm it moved the pattern to its probe step although the
main rule in the same lane kept the same events heavy. That bought nothing and cost a cold start at
every site. It now judges the lane as a whole.
