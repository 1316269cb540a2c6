rules: habits.sql
tests:
  - name: thirty calls from one mast, and one call back
    rule: one_way_sim
    events: |
      time,site,sim,record,peer,outgoing,mast,price,copies
      0,s0,box,r,+3859100,false,m1,0,1
      60000,s0,box,r{n},+38591{n},true,m1,0.10,30
    alerts:
      - {key: box, end: 60000}

  - name: two calls back, or a third mast, make it a person
    rule: one_way_sim
    events: |
      time,site,sim,record,peer,outgoing,mast,price,copies
      0,s0,called,r,+3859100,false,m1,0,2
      60000,s0,called,r{n},+38591{n},true,m1,0.10,30
      0,s1,moving,r,+3859100,true,other{n},0.10,2
      60000,s0,moving,r{n},+38591{n},true,m1,0.10,30

  - name: one call is invoiced too late, and one too cheaply
    rule: never_invoiced
    events:
      usage: &calls |
        time,site,sim,record,peer,outgoing,mast,price
        1000,s0,ana,r1,+88216,true,m1,12.00
        2000,s0,ana,r2,+88216,true,m1,30.00
      invoice_lines: |
        time,site,record,price
        601000,s1,r1,12.00
        9000,s1,r2,3.00
    alerts:
      - {key: r1, end: 601000}
      - {key: r2, end: 602000}

  - name: both are invoiced, one in the last millisecond
    rule: never_invoiced
    events:
      usage: *calls
      invoice_lines: |
        time,site,record,price
        600999,s1,r1,12.00
        9000,s1,r2,30.00

  - name: six likely premium calls among eight
    rule: turned_premium
    events: |
      time,site,sim,record,peer,outgoing,mast,price,premium,copies
      0,s0,ana,r{n},+38591,true,m1,0.10,0,2
      5000,s1,ana,p{n},+88216,true,m1,4.00,0.9,6
    alerts:
      - {key: ana, end: 5000, probability: 0.886}

  - name: among nine, all six would have to be premium
    rule: turned_premium
    events: |
      time,site,sim,record,peer,outgoing,mast,price,premium,copies
      0,s0,ana,r{n},+38591,true,m1,0.10,0,3
      5000,s1,ana,p{n},+88216,true,m1,4.00,0.9,6

  - name: a large payment is out of character for one owner, and not for another
    rule: out_of_character
    events: |
      time,site,owner,amount,copies
      2027-03-01T09:00:00Z,s0,ana,12.00,20
      2027-03-01T09:00:00Z,s0,bo,49.50,20
      2027-03-09T09:00:00Z,s1,ana,900.00,1
      2027-03-09T09:00:00Z,s1,bo,900.00,1
    alerts:
      - {key: ana, end: "2027-03-09T09:00:00Z"}

  - name: a refund is fine as far as a payment covers it
    rule: net_refunds
    events: |
      time,site,owner,amount
      0,s0,ana,99.99
      0,s0,bo,100.00
      1000,s1,ana,-300.00
      1000,s1,bo,-300.00
    alerts:
      - {key: ana, end: 1000}

  - name: a payment in between breaks the strict order
    rule: trifle_then_fortune
    events: |
      time,site,owner,amount
      0,s0,ana,0.50
      0,s0,bo,0.50
      1000,s2,bo,20.00
      2000,s1,ana,450.00
      2000,s1,bo,450.00
    alerts:
      - {key: ana, end: 2000}
