// One token of lookahead decides nearly everything here, so errors point at the word at fault.
grammar Rules;

options { caseInsensitive = true; }

script     : (CREATE (createStream | createRule | createList | createTable) ';'?)* EOF ;
singleRule : CREATE createRule ';'? EOF ;
singleStream : CREATE createStream ';'? EOF ;
singleTable : CREATE createTable ';'? EOF ;
singleTest : test EOF ;

createList   : LIST name ;
createStream : STREAM name '(' column (',' column)* ')' unique? (LATE UP TO late=duration)? ;
createTable  : TABLE name '(' tableColumn (',' tableColumn)* ')' ;
tableColumn  : column (PRIMARY KEY)? ;
unique       : UNIQUE '(' name (',' name)* ')' ;
column
  : name
    (TEXT | INT | BOOLEAN | DECIMAL '(' precision=number (',' scale=number)? ')'
    | UNCERTAIN (BOOLEAN | TEXT | INT))
    (NOT? NULL)? (DEFAULT (literal | TRUE | FALSE))?
  ;

createRule
  : RULE ruleName=name ON streamName=name (',' joined+=name)* (AT SITES '(' site (',' site)* ')')?
    (PARTITION BY sum (',' sum)*)? WITHIN within=duration (FROM NOW)?
    (having | pattern)
    (WITH PROBABILITY '>=' threshold=number)?
    (SETTLE settle=duration)?
    (QUIET quiet=duration)?
    (WAIT FOR ALL SITES)?
    (SEVERITY severity=name)?
    action?
  ;
action : THEN ADD KEY TO LIST name (FOR life=duration)? (AT MOST most=number PER HOURS)? ;

site     : name | STRING ;
duration : number unit=(MILLISECONDS | SECONDS | MINUTES | HOURS | DAYS) ;

having : (WHERE where=predicate)? HAVING goal=predicate ;

pattern    : STRICT? PATTERN '(' stage+ ')' (DEFINE definition (',' definition)*)? ;
stage      : NOT? (PERMUTE '(' name (',' name)* ')' | name) ('{' repeats=number '}')? ;
definition : step=name (ON stream=name)? AS predicate ;

predicate   : conjunction (OR conjunction)* ;
conjunction : negation (AND negation)* ;
negation    : NOT* test ;
test
  : left=sum
    (comparison right=sum
    | NOT? (IN ('(' literal (',' literal)* ')' | LIST name) | LIKE like=STRING (ESCAPE escape=STRING)?
      | BETWEEN low=sum AND high=sum | STARTS WITH LIST name)
    | IS NOT? NULL)?
  ;
comparison : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=' ;

sum     : product (operators+=('+' | '-') product)* ;
product : factor (operators+=('*' | '/') factor)* ;
factor  : minus='-'? primary ;
// CasePredictor counts on choice being the first.
primary
  : choice | '(' predicate ')' | NUMBER | STRING | TRUE | FALSE
  | first=name ('.' field=name | arguments)?
  ;
choice : CASE subject=sum? branch+ (ELSE otherwise=sum)? END ;
branch : WHEN predicate THEN sum ;
arguments
  : '(' (star='*' | DISTINCT? sum (',' sum)*) ')'
    (FILTER '(' (ON stream=name (WHERE predicate)? | WHERE predicate) ')')?
  ;
literal : number | STRING ;
number  : '-'? NUMBER ;

// Keywords that are likely names of columns and steps stay usable as names.
name
  : NAME | ALL | AT | BOOLEAN | HOURS | INT | MILLISECONDS | MINUTES | PATTERN | PROBABILITY
  | QUIET | RULE | SECONDS | SITES | STREAM | TEXT | UNCERTAIN | WAIT | DEFAULT | IS | NULL
  | BETWEEN | DAYS | DECIMAL | FILTER | LIST | PERMUTE | SETTLE | STARTS | STRICT
  | CASE | WHEN | THEN | ELSE | END | FROM | NOW | SEVERITY | UNIQUE | LATE | UP | TO | ESCAPE
  | TABLE | PRIMARY
  | ADD | KEY | MOST | PER
  ;

ADD          : 'ADD' ;
ALL          : 'ALL' ;
AND          : 'AND' ;
AS           : 'AS' ;
AT           : 'AT' ;
BETWEEN      : 'BETWEEN' ;
BOOLEAN      : 'BOOLEAN' ;
BY           : 'BY' ;
CASE         : 'CASE' ;
CREATE       : 'CREATE' ;
DAYS         : 'DAY' 'S'? ;
DECIMAL      : 'DECIMAL' ;
DEFAULT      : 'DEFAULT' ;
DEFINE       : 'DEFINE' ;
DISTINCT     : 'DISTINCT' ;
ELSE         : 'ELSE' ;
END          : 'END' ;
FALSE        : 'FALSE' ;
FILTER       : 'FILTER' ;
FOR          : 'FOR' ;
FROM         : 'FROM' ;
HAVING       : 'HAVING' ;
HOURS        : 'HOUR' 'S'? ;
IN           : 'IN' ;
INT          : 'INT' ;
IS           : 'IS' ;
KEY          : 'KEY' ;
LIKE         : 'LIKE' ;
LIST         : 'LIST' ;
MILLISECONDS : 'MILLISECOND' 'S'? ;
MINUTES      : 'MINUTE' 'S'? ;
MOST         : 'MOST' ;
NOT          : 'NOT' ;
NOW          : 'NOW' ;
NULL         : 'NULL' ;
ON           : 'ON' ;
OR           : 'OR' ;
PARTITION    : 'PARTITION' ;
PATTERN      : 'PATTERN' ;
PER          : 'PER' ;
PERMUTE      : 'PERMUTE' ;
PRIMARY      : 'PRIMARY' ;
PROBABILITY  : 'PROBABILITY' ;
QUIET        : 'QUIET' ;
RULE         : 'RULE' ;
SECONDS      : 'SECOND' 'S'? ;
SETTLE       : 'SETTLE' ;
SEVERITY     : 'SEVERITY' ;
SITES        : 'SITES' ;
STARTS       : 'STARTS' ;
STREAM       : 'STREAM' ;
STRICT       : 'STRICT' ;
TABLE        : 'TABLE' ;
TEXT         : 'TEXT' ;
THEN         : 'THEN' ;
TRUE         : 'TRUE' ;
UNCERTAIN    : 'UNCERTAIN' ;
UNIQUE       : 'UNIQUE' ;
ESCAPE       : 'ESCAPE' ;
LATE         : 'LATE' ;
UP           : 'UP' ;
TO           : 'TO' ;
WAIT         : 'WAIT' ;
WHEN         : 'WHEN' ;
WHERE        : 'WHERE' ;
WITH         : 'WITH' ;
WITHIN       : 'WITHIN' ;

NAME   : [A-Z_] [A-Z_0-9]* ;
NUMBER : (DIGITS ('.' DIGITS)? | '.' DIGITS) ('E' [+-]? DIGITS)? ;
STRING : '\'' (~['\r\n] | '\'\'')* '\'' ;

COMMENT : '--' ~[\r\n]* -> skip ;
SPACE   : [ \t\r\n\uFEFF]+ -> skip ;

// Left for the parser to report, which knows what it expected.
STRAY : . ;

fragment DIGITS : [0-9]+ ;
