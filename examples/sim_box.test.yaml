rules: sim_box.sql
tests:
  - name: one device relays calls through eight SIMs
    rule: sim_box
    events: |
      time,site,device,sim,duration,relayed,copies
      0,s0,box,21901{n},180,0.95,8
      600000,s0,box,21901{n},240,0.95,8
      1200000,s0,box,21901{n},200,0.95,8
    alerts:
      - {key: box, end: 1200000}

  - name: a busy phone with two SIMs, and a repair shop that tries many, are harmless
    rule: sim_box
    events: |
      time,site,device,sim,duration,relayed,copies
      0,s0,busy,219010,60,0.95,20
      1000,s0,busy,219011,60,0.95,20
      0,s1,shop,21902{n},10,0.05,30
