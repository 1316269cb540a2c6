// One token of lookahead decides nearly everything here, so errors point at the word at fault.
grammar Rules;

options { caseInsensitive = true; }

script     : (CREATE (createStream | createRule) ';'?)* EOF ;
singleRule : CREATE createRule ';'? EOF ;
singleStream : CREATE createStream ';'? EOF ;

createStream : STREAM name '(' column (',' column)* ')' ;
column
  : name (TEXT | INT | UNCERTAIN (BOOLEAN | TEXT | INT))
    (NOT? NULL)? (DEFAULT (literal | TRUE | FALSE))?
  ;

createRule
  : RULE ruleName=name ON streamName=name (AT SITES '(' site (',' site)* ')')?
    PARTITION BY key=name WITHIN within=duration
    (having | pattern)
    WITH PROBABILITY '>=' threshold=number
    (QUIET quiet=duration)?
    (WAIT FOR ALL SITES)?
  ;

site     : name | STRING ;
duration : number unit=(MILLISECONDS | SECONDS | MINUTES | HOURS) ;

having    : (WHERE predicate)? HAVING demand (AND demand)* ;
demand    : aggregate comparison number ;
aggregate : COUNT '(' ('*' | DISTINCT name) ')' | SUM '(' name ')' ;

pattern    : PATTERN '(' name+ ')' DEFINE definition (',' definition)* ;
definition : name AS predicate ;

predicate   : conjunction (OR conjunction)* ;
conjunction : negation (AND negation)* ;
negation    : NOT* ('(' predicate ')' | test) ;
test
  : left=operand
    (comparison right=operand | NOT? (IN '(' literal (',' literal)* ')' | LIKE STRING)
    | IS NOT? NULL)?
  ;
comparison : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=' ;
operand    : name | literal | TRUE | FALSE ;
literal    : number | STRING ;
number     : NUMBER ;

// Keywords that are likely names of columns and steps stay usable as names.
name
  : NAME | ALL | AT | BOOLEAN | COUNT | HOURS | INT | MILLISECONDS | MINUTES | PATTERN | PROBABILITY
  | QUIET | RULE | SECONDS | SITES | STREAM | SUM | TEXT | UNCERTAIN | WAIT | DEFAULT | IS | NULL
  ;

ALL          : 'ALL' ;
AND          : 'AND' ;
AS           : 'AS' ;
AT           : 'AT' ;
BOOLEAN      : 'BOOLEAN' ;
BY           : 'BY' ;
COUNT        : 'COUNT' ;
CREATE       : 'CREATE' ;
DEFAULT      : 'DEFAULT' ;
DEFINE       : 'DEFINE' ;
DISTINCT     : 'DISTINCT' ;
FALSE        : 'FALSE' ;
FOR          : 'FOR' ;
HAVING       : 'HAVING' ;
HOURS        : 'HOUR' 'S'? ;
IN           : 'IN' ;
INT          : 'INT' ;
IS           : 'IS' ;
LIKE         : 'LIKE' ;
MILLISECONDS : 'MILLISECOND' 'S'? ;
MINUTES      : 'MINUTE' 'S'? ;
NOT          : 'NOT' ;
NULL         : 'NULL' ;
ON           : 'ON' ;
OR           : 'OR' ;
PARTITION    : 'PARTITION' ;
PATTERN      : 'PATTERN' ;
PROBABILITY  : 'PROBABILITY' ;
QUIET        : 'QUIET' ;
RULE         : 'RULE' ;
SECONDS      : 'SECOND' 'S'? ;
SITES        : 'SITES' ;
STREAM       : 'STREAM' ;
SUM          : 'SUM' ;
TEXT         : 'TEXT' ;
TRUE         : 'TRUE' ;
UNCERTAIN    : 'UNCERTAIN' ;
WAIT         : 'WAIT' ;
WHERE        : 'WHERE' ;
WITH         : 'WITH' ;
WITHIN       : 'WITHIN' ;

NAME   : [A-Z_] [A-Z_0-9]* ;
NUMBER : '-'? (DIGITS ('.' DIGITS)? | '.' DIGITS) ('E' [+-]? DIGITS)? ;
STRING : '\'' (~['\r\n] | '\'\'')* '\'' ;

COMMENT : '--' ~[\r\n]* -> skip ;
SPACE   : [ \t\r\n\uFEFF]+ -> skip ;

// Left for the parser to report, which knows what it expected.
STRAY : . ;

fragment DIGITS : [0-9]+ ;
