rules: takeovers.sql
tests:
  - name: a port by phone, and a large transfer the next evening
    rule: ported_then_drained
    events:
      ports: &port |
        time,site,customer,channel
        2027-03-01T09:00:00Z,s0,ana,phone
      transfers: &transfer |
        time,site,customer,device,payee,amount
        2027-03-02T21:00:00Z,s1,ana,d7,p1,2400.00
    alerts:
      - {key: ana, end: "2027-03-02T21:00:00Z"}

  - name: the port was made in a store
    rule: ported_then_drained
    events:
      ports: |
        time,site,customer,channel
        2027-03-01T09:00:00Z,s0,ana,store
      transfers: *transfer

  - name: the transfer comes two whole days after the port
    rule: ported_then_drained
    events:
      ports: *port
      transfers: |
        time,site,customer,device,payee,amount
        2027-03-03T09:00:00Z,s1,ana,d7,p1,2400.00

  - name: two doubtful logins from the device that paid
    rule: stranger_returns
    events:
      transfers: *transfer
      logins: |
        time,site,customer,device,stranger
        2027-03-02T21:05:00Z,s2,ana,d7,0.6
        2027-03-02T21:09:00Z,s0,ana,d7,0.6
    alerts:
      - {key: ana, end: "2027-03-02T21:09:00Z", probability: 0.84}

  - name: one of those logins is from another device
    rule: stranger_returns
    events:
      transfers: *transfer
      logins: |
        time,site,customer,device,stranger
        2027-03-02T21:05:00Z,s2,ana,d7,0.6
        2027-03-02T21:09:00Z,s0,ana,d8,0.6

  - name: four customers pay one account in four weeks
    rule: mule_account
    events: |
      time,site,customer,device,payee,amount
      2027-03-01T10:00:00Z,s0,ana,d1,p9,9500.00
      2027-03-09T10:00:00Z,s1,bo,d2,p9,9900.00
      2027-03-20T10:00:00Z,s2,cleo,d3,p9,8200.00
      2027-03-29T10:00:00Z,s0,dan,d4,p9,9999.99
    alerts:
      - {key: p9, end: "2027-03-29T10:00:00Z"}

  - name: the first of them has left the window when the last pays
    rule: mule_account
    events: |
      time,site,customer,device,payee,amount
      2027-03-01T10:00:00Z,s0,ana,d1,p9,9500.00
      2027-03-09T10:00:00Z,s1,bo,d2,p9,9900.00
      2027-03-20T10:00:00Z,s2,cleo,d3,p9,8200.00
      2027-03-31T10:00:00Z,s0,dan,d4,p9,9999.99
