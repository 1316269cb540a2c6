-- Two rules to which every call is relevant. `benchmarks/rulebook days` plays them on phones that seldom call.
CREATE STREAM calls (caller TEXT, callee TEXT, east_km INT, north_km INT);

CREATE RULE too_fast ON calls PARTITION BY caller WITHIN 20 MINUTES PATTERN (here there)
DEFINE there AS there.site <> here.site
  AND ABS(there.east_km - here.east_km) + ABS(there.north_km - here.north_km) > 50 + (there.time - here.time) / 4000
QUIET 1 HOUR;

CREATE RULE many_callees ON calls PARTITION BY caller WITHIN 1 HOUR
HAVING COUNT(DISTINCT callee) >= 40 QUIET 1 HOUR;
