rules: roaming.sql
tests:
  - name: 50 km in one minute is too fast, and in two minutes is just possible
    rule: cloned_sim
    events: |
      time,site,caller,x,y,seconds,charge,copies
      0,s0,sim{n},0,0,30,0,2
      60000,s1,sim0,30,40,30,0,1
      120000,s1,sim1,30,40,30,0,1
    alerts:
      - {key: sim0, end: 60000}

  - name: over 300 or over 12 hours abroad, but not exactly both, and not at home
    rule: bill_shock
    events: |
      time,site,caller,x,y,seconds,charge,roaming,copies
      0,s0,dear,0,0,60,100.0001,true,3
      0,s0,long,0,0,3601,1,true,12
      0,s0,level,0,0,3600,25,true,12
      0,s0,home,0,0,9000,500,false,12
    alerts:
      - {key: dear}
      - {key: long}

  # Time 0 is one o'clock on a Thursday morning in Zagreb.
  - name: premium calls just before six in the morning, but not at six
    rule: closed_office
    events: |
      time,site,caller,x,y,seconds,charge,premium,copies
      17999999,s0,early,0,0,600,9,0.95,18
      18000000,s0,open,0,0,600,9,0.95,18
    alerts:
      - {key: early, end: 17999999}

  - name: a premium call begins elsewhere before the first has ended, but not as it ends or at the same site
    rule: in_two_places
    events: |
      time,site,caller,x,y,seconds,charge,premium
      0,s0,cloned,0,0,60,9,0.9
      0,s0,redials,0,0,60,9,0.9
      0,s0,confers,0,0,60,9,0.9
      30000,s0,confers,0,0,60,9,0.9
      59999,s1,cloned,0,0,60,9,0.9
      60000,s1,redials,0,0,60,9,0.9
    alerts:
      - {key: cloned, end: 59999, probability: 0.81}
