# Slips of operators and senders

## The problem

Several mistakes gave a wrong answer or a clean bill of health, and no error: times in seconds, rows sent to another site, a misspelt
parameter, dead nodes that `status` did not show. We found more by using each command carelessly.

## Input

The rule is to refuse what is ambiguous, and to offer one option that settles it.

- **Units of time.** A trace may count milliseconds from 0, so a small number proves nothing. We refuse a file whose *first* time lies between
  1985 and 2286 when read as seconds. Testing every row would refuse any honest trace that is longer than six days. Guessing the unit
  would be wrong in silence for the rare trace that begins on its sixth day.
- **The site of a row.** The command could have asked the node for its site. But it fails over between addresses, and one of those may be wrong
  too. So each batch names its site, and the node that saves it checks.
- **Query parameters** are listed with their route and checked in one place, and a test holds the lists against the OpenAPI file.

## Health

Sites could have put their members' health into their reports. That would cost bytes all the time, and says nothing once a site has no
leader, which is when it is needed. So `status` asks every node on demand, over the existing links, and needs neither a log nor an active
team. The price is two small messages a node for each call, and two seconds when a node is silent. Neither option was measured.

`/ready` fails when a node's group has no majority, but requests are not refused for that alone: a batch may wait out an election, and old
alerts can be read without a majority. An expired certificate does not fail `/ready` by itself either. All of a cluster's certificates
expire together, and its open connections go on working, so that would turn a warning into an outage.
