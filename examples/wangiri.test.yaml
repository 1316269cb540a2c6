rules: wangiri.sql
tests:
  - name: three short rings, and then two calls back to a paid line
    rule: wangiri_call_backs
    events: |
      time,site,number,subscriber,direction,duration,premium
      0,s0,+23277,ana,in,1,0.9
      1000,s1,+23277,bruno,in,0,0.9
      2000,s2,+23277,cvita,in,1,0.9
      300000,s1,+23277,bruno,out,95,0.9
      420000,s0,+23277,ana,out,40,0.95
    alerts:
      - {key: "+23277", end: 420000, probability: 0.855}

  - name: calling back a relative on a bad line is harmless
    rule: wangiri_call_backs
    events: |
      time,site,number,subscriber,direction,duration,premium
      0,s0,+4930,ana,in,1,0.02
      20000,s0,+4930,ana,in,2,0.02
      40000,s0,+4930,ana,in,1,0.02
      60000,s0,+4930,ana,out,5,0.02
      90000,s0,+4930,ana,out,600,0.02
