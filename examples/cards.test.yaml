rules: cards.sql
tests:
  - name: 25 cards of one range are declined at one shop, but another shop's come from two ranges
    rule: number_guessing
    events: |
      time,site,card,merchant,amount,declined,copies
      0,s0,411111{n},books,1,true,25
      0,s0,411111{n},games,1,true,24
      0,s0,522222{n},games,1,true,24
    alerts:
      - {key: '["books","411111"]', end: 0}

  - name: three payments pass 27,000 by a cent, and three others reach it exactly
    rule: split_payments
    events: |
      time,site,card,merchant,amount,copies
      0,s0,over,bank,9000.00,2
      0,s0,level,bank,9000.00,3
      1000,s1,over,bank,-500,1
      7200000,s1,over,bank,9000.01,1
    alerts:
      - {key: over, end: 7200000}

  - name: six cards on one device at two shops, but not at one shop or without a device
    rule: shared_device
    events: |
      time,site,card,merchant,device,amount,copies
      0,s0,a{n},books,ring,20,5
      1000,s1,b,games,ring,20,1
      0,s0,c{n},books,till,20,40
      0,s0,d{n},shop{n},,20,40
    alerts:
      - {key: ring, end: 1000}

  - name: a dear purchase and three declines are each too doubtful, but together they are a match
    rule: spree
    events: |
      time,site,card,merchant,amount,declined,stolen,copies
      0,s0,both,shop,2500,false,0.6,1
      1000,s1,both,shop,50,true,0.8,3
      0,s0,dear,shop,2500,false,0.6,1
      1000,s1,declined,shop,50,true,0.8,3
    alerts:
      - {key: both, end: 1000, probability: 0.805}

  - name: three trials and a hundred times the last one, but not a cent less
    rule: trial_then_spend
    events: |
      time,site,card,merchant,amount,stolen,copies
      0,s0,card{n},shop,1,0.1,2
      1000,s0,card{n},shop,1,0.1,2
      2000,s1,card{n},shop,2.50,0.1,2
      3000,s2,card0,shop,250.00,0.9,1
      3000,s2,card1,shop,249.99,0.9,1
    alerts:
      - {key: card0, end: 3000, probability: 0.9}

  - name: gift cards before or after cash, but not half an hour apart
    rule: gifts_and_cash
    events: |
      time,site,card,merchant,amount,stolen
      0,s0,first,Best GIFTS,200,0.9
      1000,s1,first,ATM 12,400,0.9
      0,s1,second,ATM 12,400,0.9
      2000,s0,second,Best GIFTS,200,0.85
      0,s0,slow,Best GIFTS,200,0.9
      1800000,s1,slow,ATM 12,400,0.9
    alerts:
      - {key: first, end: 1000, probability: 0.9}
      - {key: second, end: 2000, probability: 0.85}
