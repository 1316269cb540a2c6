# A rollback in place of the coordinators went unnoticed

It was found by the review of commit 6c9dd5b.

## How it showed

The voters' file systems were rolled back without a reboot. Offsets were used again with no `gap`, and a reader that resumed from its offset missed alerts.
A mere reboot of the voters, on the other hand, reports a loss. That is still so.

## Cause

After a rollback in place, the voters' files are exactly those of a restart. Only somebody else can know that the log was once longer.

## Fix

The members of the sites are witnesses. Twice a second, while the log grows, each active gateway gives one of them in turn a *mark*: the latest record's offset and checksum.
The member keeps it in the file `witness`, and confirms it, so one that was away gets it on its return and wastes no turn meanwhile. A gateway asks each member for its mark before it replaces it, however late that member returns. If the log lacks that record or has another there,
the gateway proposes `Witnessed`. The state machine checks again, since the gateway may only be behind, and then jumps ahead to a `gap`.

A mark is sealed with a secret that only the alert log holds. A stolen member can therefore withhold its own mark, and no more. It can't cause an entry, a gap or a jump, and a true mark
causes one gap, after which it lies behind the jump.

Two cases remain:

- **No witness has a later mark than the snapshot.** The snapshot was taken within about half a second of the last record, or the witnesses were rolled back too. Every disk is then as after a
  crash at the moment of the snapshot, so nothing can tell the two apart. The only ways out are a gap at every restart of the voters, or showing no alert until a site has stored its mark.
- **A reboot of most voters** still leaves a gap and a jump. Trusting the witnesses there would turn the case above, and a restore while the witnesses are away, from a noticed loss into a silent one.

## Test

`LogWitnessesTest`, and `NodeTest.aRollbackInPlaceOfAllVotersIsNoticedByASiteThatHasRestartedToo`. The needless gap
[has since been mended](reboots-and-witnesses.md). The other case [a reader can show](clients-as-witnesses.md).

## Cost

Two new messages and two new commands. An active gateway sends at most two marks a second, each of which is answered, and none once all its witnesses have the latest. The simulator does not model them, so its byte counts lack them.

## One voter that is rolled back

A review asked what a single such voter can do. On real processes it lost nothing by itself, nor while another voter was down, and all coordinators became ready again each time.

Records are lost if a second voter lags and the third is down or paused. The one that was rolled back passes for intact, so it elects the one that lagged. Those two can't tell this from a plain restart
while a voter is down, which the log must survive. The sites then showed the loss, and the alerts were raised again.

But if the lost records were those of the last half second, no site had been told of them. The third voter had shown them to readers. On its return it gave them up without a word, and their offsets held other records.

Each coordinator is now a witness of the last record that it has applied (`OwnMark`). It keeps a sealed mark in its own file `witness`, and proposes `Witnessed` if it has caught up with a log that lacks that record.
So the first of the two cases above is left only if every coordinator that had the record is rolled back, or has lost power.

`NodeTest.aLossThatNoSiteWasToldOfIsNoticedByACoordinatorThatHasShownTheRecord` fails without it, and `LogWitnessesTest` checks that a replay or another log causes no gap.
The older test in `NodeTest` had emptied the voters' write marks, so they noticed the loss without any witness. It now rolls those back too.

It costs a thread, two reads of the store for each entry, and an unsynced write of 24 bytes for each entry with records. No alert waits for that write.
