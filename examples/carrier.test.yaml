rules: carrier.sql
tables:
  subscribers: |
    msisdn,account,plan,credit_limit,activated
    +385911,acme,business,500,
    +385912,acme,business,100,
    +385913,ana,basic,,1798761600000
  plans: |
    name,roaming_cap
    business,200
    basic,50
  rates: |
    prefix,minute,sms
    +88,0.02,0.01
    +88216,3.00,0.25
tests:
  - name: two phones of one account each call a dear range for ten minutes
    rule: revenue_share
    events: |
      time,site,record_id,msisdn,peer,kind,duration
      0,s0,a,+385911,+882165550101,call_out,600
      60000,s1,b,+385912,+882165550102,call_out,600
    alerts:
      - {key: acme, end: 60000}

  - name: the second phone is of another account
    rule: revenue_share
    events: |
      time,site,record_id,msisdn,peer,kind,duration
      0,s0,a,+385911,+882165550101,call_out,600
      60000,s1,b,+385913,+882165550102,call_out,600

  - name: one dear range rings fifty phones from changing numbers
    rule: one_ring
    events: |
      time,site,record_id,msisdn,peer,kind,duration,copies
      0,s0,a{n},+38592{n},+88216555{n},call_in,1,25
      1000,s1,b{n},+38593{n},+88216777{n},call_in,0,25
    alerts:
      - {key: "+88216", end: 1000}

  - name: the longest prefix of those numbers is a cheap one
    rule: one_ring
    events: |
      time,site,record_id,msisdn,peer,kind,duration,copies
      0,s0,a{n},+38592{n},+88017555{n},call_in,1,60

  - name: a new SIM calls thirty numbers from one cell
    rule: sim_box
    events: &box |
      time,site,record_id,msisdn,peer,kind,cell,copies
      2027-01-20T10:00:00Z,s0,a{n},+385913,+38598{n},call_out,7,30
      2027-01-20T10:00:00Z,s0,b{n},+385911,+38598{n},call_out,7,30
    alerts:
      - {key: "+385913"}

  - name: the same SIM is old
    rule: sim_box
    tables:
      subscribers: |
        msisdn,account,plan
        +385913,ana,basic
    events: *box

  - name: forty messages to one block of a dear range
    rule: sms_pumping
    events: |
      time,site,record_id,msisdn,peer,kind,copies
      0,s0,a{n},+385911,+8821655510{n},sms,10
      1000,s1,b{n},+385912,+8821655511{n},sms,10
      2000,s2,c{n},+385913,+8821655512{n},sms,10
      3000,s0,d{n},+385911,+8821655513{n},sms,10
    alerts:
      - {key: "+88216555", end: 3000}

  - name: forty messages to one number
    rule: sms_pumping
    events: |
      time,site,record_id,msisdn,peer,kind,copies
      0,s0,a{n},+385911,+88216555100,sms,40

  - name: the same day abroad is too much only for the smaller plan
    rule: roaming_spend
    events: |
      time,site,record_id,msisdn,peer,kind,charge,visited
      0,s0,a,+385913,internet,data,25,DEUD1
      0,s0,b,+385911,internet,data,25,DEUD1
      36000000,s1,c,+385913,internet,data,15,AUTPT
      36000000,s1,d,+385911,internet,data,15,AUTPT
    alerts:
      - {key: "+385913", end: 36000000}

  - name: the same spending is over only the lower limit, and a prepaid phone has none
    rule: credit_limit
    events: |
      time,site,record_id,msisdn,peer,kind,charge,copies
      0,s0,a{n},+38591{n},+1,call_out,60,4
      1000,s1,b{n},+38591{n},+1,call_out,40.01,4
    alerts:
      - {key: "+385912", end: 1000}

  - name: a refund in the window keeps it within the limit
    rule: credit_limit
    events: |
      time,site,record_id,msisdn,peer,kind,charge
      0,s0,a,+385912,+1,call_out,60
      500,s2,r,+385912,+1,call_out,-0.01
      1000,s1,b,+385912,+1,call_out,40.01

  - name: both phones spend, and one has had its SIM swapped
    rule: sim_swap_spend
    events:
      crm: |
        time,site,msisdn,action
        0,s0,+385911,sim_swap
        0,s0,+385912,new_address
      cdr: |
        time,site,record_id,msisdn,peer,kind,charge,copies
        60000,s1,a{n},+38591{n},+1,call_out,70,3
        120000,s2,b{n},+38591{n},+1,call_out,70,3
    alerts:
      - {key: "+385911", end: 120000}
