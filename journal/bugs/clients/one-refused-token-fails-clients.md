# One node with an outdated token failed most clients

Found by a tester, which is a model. After one of three nodes had been down during a rotation, 35 of 40 downloads exited with 1.

**Cause.** A client took the 401 of any node as final.

**Fix.** It tries other nodes, until a majority or eight have refused the token, and then names an endpoint. With a wrong token and most
nodes down, the error now comes only after the retry timeout.

**Cost.** Up to eight refused requests instead of one for a wrong token.

**Test.** `test_refused_token_is_final_only_on_a_majority`.
