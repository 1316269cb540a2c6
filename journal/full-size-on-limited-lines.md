# The full size, on limited lines

## The questions

1. **Can each member be given a line of 1 Mbit/s of its own, when many share a machine?** That depends on the machines' kernel. Six small machines answer it, and rehearse the steps of a run.
2. **Which of a coordinator's single threads fills first at 2 million events a second, and how long does its collector pause?** The rig on one machine plays a twelfth of that load, so these threads have a twelfth of their work there.
   The smallest cluster that shows it has three real coordinators of 8 cores, small standbys, and 400 sites of one member each.
3. **Which Java options let 18 members share 8 virtual cores through a cold start?** The probe's sites starved there, partly because these machines pay for memory that is first touched, which ours does not.
   Eight such machines answer it: four with the optimizing compiler and four without.
4. **With that mended, does the full load hold into the storm's second window and through the hot number, and how long do takeovers of 30 million keys take?** The first probe broke down before any of these.
   It is the same probe, with standbys of the full size.
5. **Does a site of the largest size, with three members, get through a cold start on its line? And does a site keep what it acknowledged when its machines really lose power?** Six machines, for three minutes each.
6. **Does a takeover of 30 million keys end, and how late are its alerts?** The second probe broke down before its kills. This one kills early in the storm, and lasts five minutes.
