# A node that ran 0.3.0 after a recovery reports lost writes

Open, without a test. Found by a tester, which is a model. The false alarm comes when that node is upgraded.

**Cause.** By the code, 0.3.0 saves a revision without its generation.

**Fix.** None has been tried.

**Cost.** None, since there is no fix.
