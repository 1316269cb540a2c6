rules: hot_ranges.sql
lists:
  hot_ranges: ["+88216", "+23277"]
  trusted: [newsroom]
  stolen_handsets: ["356938035643809"]
tests:
  - name: two long calls to hot ranges, at two sites
    rule: hot_range_minutes
    events: |
      time,site,caller,callee,duration
      0,s0,ana,+882165550101,1000
      600000,s1,ana,+23277123456,900
    alerts:
      - {key: ana, end: 600000}

  - name: one of them goes to the range next door
    rule: hot_range_minutes
    events: |
      time,site,caller,callee,duration
      0,s0,ana,+882175550101,1000
      600000,s1,ana,+23277123456,900

  - name: a trusted customer may call a satellite phone for an hour
    rule: hot_range_minutes
    events: |
      time,site,caller,callee,duration
      0,s0,newsroom,+882165550101,3600

  - name: the same call, once the customer is no longer trusted
    rule: hot_range_minutes
    lists: {trusted: []}
    events: |
      time,site,caller,callee,duration
      0,s0,newsroom,+882165550101,3600
    alerts:
      - {key: newsroom}

  - name: a stolen handset calls a hot range before the call is rated
    rule: stolen_handset_spends
    events: |
      time,site,caller,callee,imei,duration,rate
      0,s0,ana,+4930123456,356938035643809,600,20
      900000,s1,bruno,+882165550101,356938035643809,360,
    alerts:
      - {key: "356938035643809", end: 900000}

  - name: the call proves a cent cheaper, and a short code costs nothing
    rule: stolen_handset_spends
    events: |
      time,site,caller,callee,imei,duration,rate
      0,s0,ana,+4930123456,356938035643809,600,20
      900000,s1,bruno,+882165550101,356938035643809,360,299
      950000,s1,bruno,112,356938035643809,600,
