# ./insitu rules test examples/rules.test.yaml
rules: rules.sql
tests:
  - name: three long premium calls at three sites are a cloned SIM
    rule: premium_roaming
    events: |
      time,site,caller,callee,duration,premium,abroad
      0,s0,+385911,+88216,900,0.97,true
      60000,s1,+385911,+88216,900,0.95,true
      120000,s2,+385911,+88216,900,0.99,true
      180000,s0,+385911,+88216,900,0.99,true
    alerts:
      # 0.97 × 0.95 × 0.99. The fourth call is within QUIET.
      - {key: "+385911", end: 120000, probability: 0.912}

  - name: doubtful scores, two sites, or calls ten minutes apart are not
    rule: premium_roaming
    events: |
      time,site,caller,callee,duration,premium,abroad
      0,s0,doubtful,+88216,900,0.9,true
      1000,s1,doubtful,+88216,900,0.9,true
      2000,s2,doubtful,+88216,900,0.9,true
      0,s0,commuter,+88216,2000,true,true
      1000,s1,commuter,+88216,2000,true,true
      0,s0,slow,+88216,900,true,true
      300000,s1,slow,+88216,900,true,true
      600000,s2,slow,+88216,900,true,true

  - name: the five thousandth caller makes a number hot
    rule: hot_number
    events: |
      time,site,caller,callee,duration,premium,abroad,copies
      0,s0,+38591{n},+88216,30,true,true,2500
      1000,s1,+38592{n},+88216,30,true,true,2499
      2000,s2,+38593,+88216,30,0.85,true,1
    alerts:
      - {key: "+88216", end: 2000, probability: 0.85}

  - name: one caller who redials does not
    rule: hot_number
    events: |
      time,site,caller,callee,duration,premium,abroad,copies
      0,s0,+385911,+88216,30,true,true,6000

  - name: a probe and then two pumps, whatever lies between
    rule: probe_then_pump
    events: |
      time,site,caller,callee,duration,premium,abroad
      0,s0,+385911,+4420,3,false,0.98
      30000,s0,+385911,+38514,120,false,false
      60000,s1,+385911,+88216,700,0.95,true
      90000,s1,+385911,+88216,800,0.95,true
    alerts:
      - {key: "+385911", end: 90000, probability: 0.884}

  - name: the same calls with the probe last are nothing
    rule: probe_then_pump
    events: |
      time,site,caller,callee,duration,premium,abroad
      0,s1,+385911,+88216,700,0.95,true
      30000,s1,+385911,+88216,800,0.95,true
      60000,s0,+385911,+4420,3,false,0.98
